# 1466: jobs wait when a mirror's folder is emptied

**Found by** an independent model tester of the fixes.

**How it showed.** Files with no checksum, too large to compare when they were added, were deleted at one of two origins. Their first read waited, with both up.

**Cause.** The second fix of [305](305-rotten-copy-names-hash.md) waits for each copy that has been seen, and an empty folder does not show that one is gone.

**Fix.** An emptied folder has the device and inode that it had with files in it, and a bare mount point has not. The origin remembers them, and `archive.Gone` compares them. This only excuses a copy: it fails no job and shortens no dataset.

**Cost.** A small file at the origin for each folder, and one more stat for a named file on XRootD. Not measured.

**Since.** The origin remembers no inodes or mount points. A folder that has had a file exists until `tess admin forget` says otherwise, on any kind of archive: see [absence](../absence.md). The wait names that command. `datasets.TestOnlyACopyThatIsShownOrSaidToBeDeletedIsNotWaitedFor` shows it.
