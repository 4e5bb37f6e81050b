# Two stores started in old folders under their mounts

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** Their folders had been copied to new disks, which were mounted over them. Both later started before the mounts, and 7 of 30 outputs were then hidden.

**Cause.** The fix of 4061 doubted only an empty folder.

**Fix.** A store that has lost its mount counts as emptied, whatever it finds, and sends second copies to one that has not. That does not help if all the stores have. It is not refused, since its files may have been moved off that disk.

**Test.** `TestAStoreInAnOldFolderUnderItsMountIsDoubted`.

**Cost.** As in [4061](4061-unmounted-own-folder.md).
