# A mistaken restore deleted the saves of a chained task

**Found by** an independent model tester of the fixes.

**How it showed.** After an older backup and then the right one were restored, a held job started from nothing.

**Cause.** In the older backup the task had not started, and had one job to stand for its own. The others counted as ended, so servers dropped their saves.

**Fix.** That one job answers for all.

**Test.** `TestNoJobOfATaskThatHasYetToBePlannedHasEnded`.

**Cost.** None.
