# Sole copies on an unmounted disk were taken for deleted

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** A group's disk below a destination was unmounted while the destination was copied and moved. `apply` passed, and `get` failed.

**Cause.** Any quick error at the old `url` meant that the owner had deleted the folder.

**Fix.** Every store that is asked must find no mark, with no other error, and with each known mount on the way in place.

**Test.** `TestOnlyCopiesThatCannotBeReadAreNotTakenForDeleted`.

**Cost.** On an XRootD cluster, a task whose sole copies were deleted must be removed before a move.
