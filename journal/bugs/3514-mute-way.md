# A way that connected and carried nothing failed half the jobs

**Found by** an independent model tester of the caches.

**How it showed.** One cache of two lost large packets from an origin or from the stores. Half of 24 jobs failed at `max_wait`, where a full cut failed none.

**Cause.** Only a connection that failed to open led to a detour through another cache.

**Fix.** A direct connection that falls silent before it has carried a block puts the detours first for 20 leases. A detour that does the same undoes that.

**Test.** `TestAWayThatConnectsAndCarriesNothingIsGoneAround`.

**Cost.** After an origin has been frozen, a region's caches may fetch through each other for up to 20 leases. A mute way is tried again that often, which costs a few seconds.
