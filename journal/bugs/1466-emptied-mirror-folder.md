# 1466: jobs wait when a mirror's folder is emptied

**Found by** an independent model tester of the fixes.

**How it showed.** Files with no checksum, too large to compare when they were added, were deleted at one of two origins. Their first read waited, with both up.

**Cause.** The second fix of [305](305-rotten-copy-names-hash.md) waits for each copy that has been seen, and an empty folder does not show that one is gone.

**Still open.** An emptied folder and the mount point of a disk that is away list the same. To pass over it, even when the file is added again, lets a rotten copy name the hash, which is worse. The message now says to mount the disk or remove the folder, after which the jobs run.

**Test.** `known-issues/1466-emptied-mirror-folder-strands.py`, which is expected to fail.
