# 805: a full cache fetched a file once for each reader

**Found by** an independent model tester of the documented limits.

**How it showed.** With no leader, eight readers of 40 MB made the origin send it 7.7 times. Beside a running job's pins, six readers made it six times.

**Cause.** Blocks for which nothing may be evicted pass through memory, and what outgrows that is fetched again.

**Fix.** Without a leader, a block that is wanted again after it has passed takes the place of unpinned blocks. The same readers now cost 1.16 copies.

**Test.** `cache.TestWithoutALeaderABlockPassesThroughMemoryOnlyOnce`.

**Cost.** If only the cache has lost the leader, a job that was bound meanwhile has no pin there, and may have to fetch its input once more: see [1468](1468-restart-lost-the-pins.md).

**Still open.** Beside pins. When pins and the file exceed disk and memory together, a second reader must evict a bound job's block, fetch again, or wait for a pin to go.
Waiting was tried. A reader whose own file is pinned, and which reads a block twice, then waits for ever.
