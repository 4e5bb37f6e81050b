# A panic in a goroutine that a leader's loop started ended the process

**Found by** an independent model tester of the fix of 3518, by reading.

**How it showed.** Only with a planted panic. No input is known to cause one.

**Cause.** The loops recover, but their own goroutines did not. Those that read a delivery's jobs, a merge's parts or a task's manifests work on logged state, so each leader would meet the same panic.

**Fix.** Those three now recover too. The planner of deliveries starts again, and the others fail their try. Goroutines that only make a call are left as they were.

**Test.** `TestAPanicBesideThePlannerStartsItAgain`.

**Cost.** None.
