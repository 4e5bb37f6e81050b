# 1466: jobs wait when a mirror's folder is emptied

**Found by** an independent model tester of the fixes.

**How it showed.** Files with no checksum, too large to compare when they were added, were deleted at one of two origins. Their first read waited, with both up.

**Cause.** The second fix of [305](305-rotten-copy-names-hash.md) waits for each copy that has been seen, and an empty folder does not show that one is gone.

**Fix.** An emptied folder has the device and inode that it had with files in it, and a bare mount point has not. The origin remembers them, and `archive.Gone` compares them. This only excuses a copy: it fails no job and shortens no dataset.

**Test.** `userapi.TestADeletedCopyIsNotWaitedForAndAnUnmountedOneIs`, `archive.TestAnEmptiedFolderIsToldFromAMountPoint`, `archive.TestRealXRootDClusterIsListedWholeOrNotAtAll`.

**Cost.** A small file at the origin for each folder, and one more stat for a named file on XRootD. Not measured.

**Still open.** A WebDAV server that tells no inodes lists the two alike, and to pass over its copy would let a rotten one name the hash. On XRootD only a file's own folder is remembered. In both cases the message says to mount the disk or remove the folder.

**Test of that.** `known-issues/1466-emptied-mirror-folder-strands.py`, which is expected to fail.
