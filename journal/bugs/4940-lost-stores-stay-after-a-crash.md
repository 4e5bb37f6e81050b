# Two lost stores still could not be removed after a crash

**Found by** an independent model tester of the fix of [4701](4701-lost-stores-cannot-be-removed.md).

**How it showed.** A task was removed, and then the only matchmaker and all five stores were killed. Two never returned, and their removal was refused as in 4701.

**Cause.** A store that is killed after a deletion sets the holes aside as dropped copies. It then gives no count until it has the tombstones. Most stores that are in use would do so.

**Fix.** A leader that is stalled for want of stores asks for no counts before it removes a silent one. It always looks for two copies of each object in its log instead, after the stores have read their disks.

**Test.** `TestAStalledLeaderNeedsNoCountsToRemoveASilentStore`. The tester's script failed before the fix, and passed after it.

**Cost.** One pass over the committed outputs for each such removal.
