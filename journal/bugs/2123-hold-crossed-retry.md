# A confirmed hold was lost when it crossed a retry

**Found by** an independent model tester of the fixes.

**How it showed.** Both commands succeeded, and the task ran.

**Cause.** A retry took over the holds that its snapshot had.

**Fix.** `hold` and `release` take the lock under which a retry is planned and logged.

**Test.** `userapi.TestAHoldWaitsForARetryThatIsBeingPlanned`.

**Cost.** They wait for a retry or a merge of that task that is being submitted.
