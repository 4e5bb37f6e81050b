# 1968: aliases used up what an add compares

**Found by** an independent model tester of the fixes.

**How it showed.** 2.2 GiB with `latest -> v1` counted as 4.4, so the add compared nothing, and jobs waited while the mirror was down.

**Cause.** Files and aliases shared the limit of 4 GiB.

**Fix.** Each have their own, and the files go first.

**Test.** `datasets.TestAliasesDoNotUseUpWhatAnAddCompares`.

**Cost.** None.
