# P4 and P6 had exceptions that could be avoided

**Found by** an independent model tester, reading the promises beside their history.

**How it showed.** Both promises had gained exceptions after runs had failed.

**Cause.** Nobody had asked of each whether any system would need it.

**Fix.** [Each was taken in turn.](../promise-exceptions.md) Two were narrowed by the fix of [3610](3610-lead-lost-after-a-cut.md). What else could be avoided is open as bugs 1130, 803, 807 and 4431. The rest are argued to be needed, by reasoning alone.

The fix of [1225](1225-rare-saver-waits.md) then widened P6's 20-minute wait to jobs that save rarely. P6 has the words of 0.7.0 again. Such a job waits for a factory that has steady pilots, or has had one in the last hour of its wait.
After an hour with none, no machine in the grid fits it but a reclaimable one, which P6 has always allowed. Release 0.7.0 drew that conclusion after an hour or the job's own length, whichever was longer, and that was bug 1225.

**Test.** Those of 3610, and `TestAJobOfRareSavesOutwaitsASlowBatchQueue`.

**Cost.** As for 3610. Beside a batch system that starts nothing, a job that saves rarely leaves a reclaimable machine idle for an hour.
