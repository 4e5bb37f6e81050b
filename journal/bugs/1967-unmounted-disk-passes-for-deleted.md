# 1967: a disk that left with its mount point passed for deleted

**Found by** an independent model tester of the fixes.

**How it showed.** A file's disk at `pool/disk` went away with that folder, as with autofs or `zpool export`. The job committed a mirror's stale copy.

**Cause.** The fix of [1466](1466-emptied-mirror-folder.md) took the empty `pool` for the very folder that had held the file. With another entry in `pool`, the file had always passed for missing.

**Fix.** The origin remembers which folders were the top of a disk. No folder above one that is away can prove anything of the names under it.

**Cost.** Two more look-ups for each folder above a listed one. After a disk is retired, reads of its files that no other origin can serve wait until its folder is made again, as the message says.

**Since.** The origin remembers no inodes or mount points. A folder that has had a file exists until `tess admin forget` says otherwise, on any kind of archive: see [absence](../absence.md). `datasets.TestOnlyACopyThatIsShownOrSaidToBeDeletedIsNotWaitedFor` shows it.
