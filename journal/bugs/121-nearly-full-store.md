# A nearly full store failed the check for good

**Found by** an independent model tester of the known limits.

**How it showed.** Three stores were over 90% full. Two empty ones were added, and the check, on which every change of servers waits, still failed.

**Cause.** Objects never moved, and the check judged each store alone.

**Fix.** It fails only if the other stores cannot give new outputs two copies at two sites, or if a store has no room at all. Since then, such a store also [moves copies away](../store-relief.md).

**Test.** `TestANearlyFullStoreFailsTheCheckOnlyWithoutRoomElsewhere`.

**Cost.** The alert on space comes later.
