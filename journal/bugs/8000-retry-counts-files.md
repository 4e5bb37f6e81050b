# 8000: a retry let `--skip-failed 1` leave out 21 ranges

**Found by** an independent model tester of 0.9.0. **Fixed.**

**How it showed.** A task with fixed ranges rightly failed, since 21 of them had failed. A plain `tess retry` then committed 4 ranges of 25, and said that one step was left out.

**Cause.** The leader marks a task whose ranges count one by one, and did not copy that mark to its retry. That is bug 3320 by another route.

**Fix.** A retry has its original's marks. The same went for the mark of a sampled task, which tells a later task that a job with no outputs had no entries.

**Test.** `TestRangesThatAreLeftOutOrSampled`.
