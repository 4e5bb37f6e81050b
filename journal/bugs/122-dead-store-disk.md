# A store whose disk was dead still counted as a copy

**Found by** an independent model tester of half-dead nodes.

**How it showed.** One store's disk failed every call while its process lived. The check passed, and the next store's turn lost 6 of 60 outputs.

**Cause.** The store answered from its index in memory, and nothing watched the disk.

**Fix.** A store writes, syncs and reads back a small file every twentieth of a lease, and for each check. While that fails it takes no uploads and does not say what it holds, so the others repair as for a dead store, and the check gives the cause. It still serves what it can read, and takes part again once a probe passes.

**Test.** `TestAStoreWhoseDiskFailsOrHangsIsLeftOutUntilItIsWell`.

**Cost.** One fsync every 3 s on each store.
