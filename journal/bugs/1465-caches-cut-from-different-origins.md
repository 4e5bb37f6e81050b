# 1465: two caches that were cut off from different origins stalled all work on one

**Found by** an independent model tester of the fixes.

**How it showed.** One cache had stepped aside for an origin that nobody needed any more. The other then lost a second origin, and no job over that committed.

**Cause.** A cache that had stepped aside denied that it reached anything, so the other never gave way.

**Fix.** A cache that no fit peer can stand in for recalls those that are only cut off. One that reaches the server comes back, so they take turns.

**Test.** `cache.TestCachesThatAreCutOffFromDifferentOriginsFetchThroughEachOther`. [Detours](../cut-off-caches.md) have since replaced the turns.

**Cost.** While both origins are needed, files change owner every lease or two, and are fetched again. A new query, `/v1/reaches/NAME?recall`.
