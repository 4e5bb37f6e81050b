# 2008: a cache that could not call out stayed the owner of its files

**Found by** an independent model tester of the core.

**How it showed.** One of two caches took calls and could make none. 7 of 12 jobs failed at `max_wait`, and the check passed. A cut from all but the pilots did the same.

**Cause.** A cache stepped aside only once a peer had told it that it reached the source, and for that it had to call the peer.

**Fix.** A cache that misses a source and gets no answer from any peer also steps aside if a peer's probes still arrive, or if no origin or store answers it.

**Test.** `cache.TestACacheThatCannotCallOutStepsAside`, `cache.TestACacheThatOnlyItsReadersReachStepsAside`, `cache.TestACacheThatNoOtherCanReplaceWaitsForItsOrigin`.

**Cost.** Where a region's way out is down and so are all its caches but one, reads of cold files fail after five leases, and their jobs run again. A cache that is cut both ways from its peers and from one source, and reaches another, cannot tell that from their being down, and still waits.
