# 1589: caches that take turns barely get on

**Found by** an independent model tester of the fixes.

**How it showed.** Each of two caches was cut from a different origin, and jobs needed both. In 30 leases 16 of 48 jobs committed, against all in 5 s with no cut. `grid --check` was ok between turns. In 0.5.0, 26 commit, and some stall for good.

**Cause.** The turns of [1465](1465-caches-cut-from-different-origins.md) alternated, but about one file passed in each. Keeping runs for a failed server off the link did not help: 26 of 48 jobs committed.

**Fix.** There are no turns. A cache [connects through a peer](../cut-off-caches.md).

**Test.** `cache.TestCachesThatAreCutOffFromDifferentOriginsFetchThroughEachOther`.
