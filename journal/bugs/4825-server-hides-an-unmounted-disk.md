# Sole copies on a server's unmounted disk were taken for deleted

**Found by** an independent model tester of the operator's tools.

**How it showed.** A disk below an XRootD server's top was unmounted while the destination was copied and moved. `apply` passed, and `get` failed.

**Cause.** The fix of [4683](4683-unmounted-disk-taken-for-deletion.md) doubted a missing folder only on a cluster, or under a mount point that a store can see.

**Fix.** No WebDAV or XRootD server's 404 counts as the deletion of sole copies.

**Test.** `TestOnlyCopiesThatAServerDoesNotShowAreNotTakenForDeleted`.

**Cost.** There, a task whose sole copies were deleted must be removed before a move.
