# 3517: any release turned off the hold for jobs that fail alike

**Found by** an independent model tester with a checked record.

**How it showed.** A task was held for quota and released, and then all its 100 jobs failed.

**Cause.** Every release marked the task as trusted.

**Fix.** A release with the new field `wary` does not. The hold comes only at one exact count of failures, so releasing it needs no mark. The field waits for the gate `Mended`.

**Test.** `TestAReleaseLeavesOnTheHoldForJobsThatFailAlike`.

**Cost.** None.
