# Stores took outputs under the mount points of their own folders

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** Two stores started with `--join` before their `--dir` was mounted, and jobs committed. They were stopped, mounted and started. 12 of 30 outputs were hidden under the mounts.

**Cause.** The fix of [3101](3101-late-mount.md) had nowhere to note that mount, and takes objects along only if it comes while the store runs.

**Fix.** The matchmakers note each store's mount point. One store is let in with an empty folder in place of its mount, since to lose that is to lose one disk. Any other waits for its mount, or for a new token.
Making every such store wait was tried first and undone, since it also stopped one whose dead disk had been taken away.

The matchmakers know no mount at the first start after an upgrade, or if the folder has just been moved to a new disk. So for a day after a store has come back empty, it sends second copies to a store that has not, where one is as well placed. That refuses nobody, and does not help if all the stores have come back empty.

**Test.** `TestOnlyOneStoreIsLetInWithoutItsDisk`, `TestOutputsOutliveTwoStoresFoldersComingLateAcrossARestart`.

**Cost.** A second store that is to go on without its mount needs a new token. For a day after two disks are replaced, the other stores get more than their share. There are new fields in the join request, the directory and the registry.

**Second fix.** The machine's fstab tells of a disk that tess has never seen. A store waits while its folder lies under a listed mount point with nothing mounted, whether that folder is new or old. It leaves such a `--disk` out, and begins no delivery at such a destination.
`TestNoStoreWritesUnderAMountPointThatItHasNeverSeenMounted` and `TestAPathUnderAListedMountPointNeedsItsMount` show it. The line of a disk that is gone for good must now be taken out of the fstab, as the message says.

**Ended** by [making stores only on purpose](../made-stores.md), which replaced both fixes and their tests. `TestNoStoreIsMadeByStartingItInAnEmptyFolder` and `TestAStoreIsLetInOnlyWhereItWasMade` show it.
