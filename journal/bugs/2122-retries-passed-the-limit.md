# Retries took the queue past its limits without bound

**Found by** an independent model tester of the fixes.

**How it showed.** With limits of 8, ten retries of cancelled tasks that wait for another put 71 jobs in the queue.

**Cause.** The fix of 1905 left waiting jobs out of the count also for a retry that waits itself.

**Fix.** Such a retry is counted as a submission is.

**Test.** `userapi.TestARetryThatWillWaitMakesNoRoomForItself`.

**Cost.** It is refused at the limit, as in 0.5.0.
