# A job that waited for its save missed a cache that returned at a new address

**Found by** an independent model tester of the fixes.
**How it showed.** The cache was up with its disk and the save. The job idled out the whole wait, and started again.
**Cause.** Each round asked the addresses in the binding, and a pilot knew nothing of other regions' caches.
**Fix.** Pilots get every region's caches. Each round, for a save or a part, asks the region's caches as they are now, and those of the binding that the directory lacks.
**Test.** `TestProgressIsFoundOnACacheThatHasMovedOrJoinedSinceTheBinding`, `TestARelayTellsPilotsOfOtherRegionsCaches`.
**Cost.** A pilot's directory grows by some 50 bytes for each cache elsewhere. Removing a dead cache does not shorten the wait of an attempt that is already bound.
