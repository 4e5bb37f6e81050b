# A delivery went under an empty mount point below a destination's top

**Found by** an independent model tester of the fixes to access and deliveries.

**How it showed.** A group's folder was a disk of its own. While that was unmounted, a delivery with `--drop-copies` went under it, and `wait` exited 0. Once it was mounted again, `get` failed.

**Cause.** Only the top had a mark.

**Fix.** Stores remember each mount point that a delivery has crossed, and the leader passes those on to the other stores. No folder is begun below one that is not mounted and has no folder in it. One that has folders passes, since its files may have been moved off that disk. Doubting every emptied folder was rejected, since users empty theirs.

**Test.** `TestAFolderIsNotBegunUnderAMountPointThatHasLostItsDisk`, `TestAMountPointThatOneStoreRemembersHoldsForAll`.

**Cost.** A new folder reads the table of mounts, and each leader asks each store once (not measured). There are new fields between leader and store. A mount that no store of this release has delivered across is not known.
