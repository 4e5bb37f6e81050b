# After `--backup-only`, a new task got the seeds of an earlier one

**Found by** an independent model tester.

**How it showed.** The grid's first task with `{seed}` was still waiting at the backup. After the restore, all 20 seeds of a new task were those of one that had run before it.

**Cause.** The restore dropped the grid's key of seeds, and the next task to start supplied its own. The waiting task supplied the same one in both histories.

**Fix.** The restore itself sets the key. If it can read the whole log that it is told to forget, it goes on from that log's next seed, so none can repeat. Otherwise it draws a new key, and two seeds agree only by chance.

**Test.** `TestNoSeedIsGivenAgainAfterGoingBackToABackup`.

**Cost.** `--backup-only` now replays the stores' log if it can, and so takes as long as another restore.
