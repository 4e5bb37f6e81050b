# A folder that is published by a link, or on a disk with no block device, looked empty

**Found by** an independent model tester of the fixes.

**How it showed.** The site pointed `calib` from `v1` to `v2` and removed `v1`. A running job found 0 of 3 files and committed; with `--mount calib`, so did later ones. Renames on tmpfs did the same.

**Cause.** The fix of 1986 watched no links, and took every disk with no block device for a network's. A `--mount` was resolved once, at the pilot's start.

**Fix.** Each sandbox resolves the mounts anew. It watches the links on the way to each, and those entries of a rebuilt folder that lead to a folder which it shows. tmpfs, btrfs, ZFS, bcachefs and overlays count as local.

**Test.** `TestALinkThatIsSwappedUnderARunSpoilsIt`, `TestAFolderThatIsReplacedOnADiskWithNoBlockDeviceSpoilsARun`. Of those file systems only tmpfs was tried.

**Cost.** Running jobs start again at such a swap even if the old folder stays, since its removal may have begun anywhere inside. A `--mount` of the folder that holds the link avoids that, unless `--dir` or a secret lies below it ([2201](2201-unrelated-link-fails-jobs.md)).

**Not covered.** A link or folder on a network's disk is looked at only when a job begins.
