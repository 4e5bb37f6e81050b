# A cache wrote under the mount point of a disk that was away

**Found by** an independent model tester of operations.

**How it showed.** A cache that started while a `--disk` was unmounted put blocks and saves on the disk below, and the check passed. A later mount would hide those saves.

**Cause.** Only stores looked at `/etc/fstab`.

**Fix.** A cache leaves such a disk out, and the check names it. If the folder is its `--dir`, it waits for the mount, as a store does.

**Test.** `cache.TestNoCacheWritesUnderAMountPointWhoseDiskIsAway`.

**Cost.** The cache takes up a late `--disk` only at its next start. A mount that `/etc/fstab` does not list is not known.
