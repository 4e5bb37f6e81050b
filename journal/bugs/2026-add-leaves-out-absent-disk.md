# 2026: an add left out a disk that had gone away with its mount point

**Found by** an independent model tester of the clients.

**How it showed.** `pool/disk2` was unmounted and its folder removed, as autofs and ZFS do. Adding `pool` exited 0 with half the files.

**Cause.** The fix of 1967 could find a remembered mount point only from a name below it, and a walk never asked.

**Fix.** The origin also keeps them as a tree. A walk lists one that is not there as an empty folder, so the add is refused as if the mount point had stayed.

**Cost.** A few more system calls for each listed folder. After a disk or a btrfs subvolume is removed for good, make its folder again and put a file in it: the next listing forgets the disk.

**Since.** The origin remembers no inodes or mount points. A folder that has had a file exists until `tess admin forget` says otherwise, on any kind of archive: see [absence](../absence.md). `datasets.TestAFolderThatWasListedIsThereUntilAnAdminSaysOtherwise` shows it.
