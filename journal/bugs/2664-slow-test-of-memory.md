# A program that stays up seemed to escape `--memory`

**Found by** a failed run of CI. An independent model tester of the pilots suggested the cause.

**How it showed.** `TestLimitsHoldForAProgramThatStaysUp` ran out of its minute.

**Cause.** The test, and not the limit. Its shell gathered 200 MB from a pipe in tiny reads, and the tracer stops a program at each read. Reaching the limit took most of the minute: the test passed in 48 s on a busy machine.

**Fix.** The shell doubles a string instead, which takes no reads. The limit and the verdict are the same. `job_test.go` had the same program, and got the same change.

**Test.** The same one, which now takes 0.4 s.

**Cost.** None.
