# A restore overlooked a store that had dropped its log

**Found by** an independent model tester of the operator's tools.

**How it showed.** One store was done without, one had dropped a damaged log, and the third was behind. The restore said that nothing was lost, and a task's number was used again.

**Cause.** Only the stores named by `--without` counted as lost.

**Fix.** So does one that has found its log damaged, or that no leader has ever claimed. With two lost, numbers skip ahead and `restore` says so.

**Test.** `TestARestoreCountsAStoreWithNoLogLeftAsLost`.

**Cost.** One field in a store's standing. A restore with two emptied stores runs the running jobs again.
