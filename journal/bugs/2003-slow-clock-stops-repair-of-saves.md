# 2003: a cache that restarted with its clock behind never repaired its saves

**Found by** an independent model tester of the core.

**How it showed.** Two caches' disks were replaced in turn, each after the check had passed, and the job started from nothing.

**Cause.** Saves found at a start were dated by their files. Those that seemed to lie in the future were never in doubt.

**Fix.** No such save is dated after the start, and its date is on the monotonic clock from then on.

**Test.** `checkpoint.TestACacheWhoseClockHasGoneBackStillMakesSecondCopies`.

**Cost.** None.
