# 2008: a cache that could not call out stayed the owner of its files

**Found by** an independent model tester of the core.

**How it showed.** One of two caches took calls and could make none. 7 of 12 jobs failed at `max_wait`, and the check passed. A cut from all but the pilots did the same.

**Cause.** A cache stepped aside only once a peer had told it that it reached the source, and for that it had to call the peer.

**Fix.** A cache that misses a source and gets no answer from any peer [lets its readers and the leader find out](../cut-off-caches.md) whether another does better.

**Test.** `cache.TestACacheThatCannotCallOutStepsAside`, `cache.TestAReaderLeavesACacheThatIsCutOffFromItsPeerAndOneOrigin`, `cache.TestACacheThatNoOtherCanReplaceWaitsForItsOrigin`.

**Cost.** Where an origin is down and so are all of a region's caches but one, a reader of release 0.6 gives up after five leases, and its job runs again.
