# 4326: an origin's drain overlooked second inputs

**Found by** an independent model tester of the operators' tools, by reading.

**How it showed.** The check passed while only the draining origin had a file that a waiting task reads by `--with`, whose dataset had been removed.

**Cause.** Only a task's main datasets were looked at.

**Fix.** So are those of `--with` and `--friend`.

**Test.** `TestADrainTakesNoEntrysWordForWhereItsFileIs`.

**Cost.** None.
