# A waiver that was given during a reboot made the start wait for a silent region

**Found by** an independent model tester of the fix of [4063](4063-small-grid-refuses-regions-stores.md), which caused it.

**How it showed.** A region was cut off. The centre's machine stopped its store a second before the only matchmaker. After the reboot, the grid waited for that region.

**Cause.** The waiver came at once, and asked only whether a start was possible with the store still down.

**Fix.** It is given only after a lease, and never while two stores of one zone are down. A start can now wait for it only if a zone fell silent while the matchmaker was down, after a store had been away for that long.

**Test.** `TestNoWaiverIsGivenInHasteOrWhileARegionIsSilent`.

**Cost.** The last two central stores must fail a lease apart for the grid to go on.
