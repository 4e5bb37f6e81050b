# 5012: `tess admin verify` dropped copies that their owner had kept

**Found by** an independent model tester, before the release.

**How it showed.** An owner gave up a `--drop-copies` delivery after one job of three, and the other two stayed on the stores. An operator's `verify` then delivered those and dropped them too. Had the owner cleared the folder that they had given up, both would have been lost.

**Cause.** `verify` opened the delivery again as it had been submitted, since only such a delivery also restores the lists by which dropped outputs are read.

**Fix.** Those are two questions now. A folder gets lists and is read back if the task was submitted to drop its copies there. Only a delivery that has never been given up drops any. `verify` still copies the other jobs, which harms nothing.

**Test.** `e2e.TestVerifyDropsNoCopiesThatTheirOwnerHasKept`.
