# 2101: a region's only sound cache stepped aside for one that nobody could call

**Found by** an independent model tester of the recent fixes for cuts.

**How it showed.** One of two caches could call out and could not be called, and the origin was down. The other stepped aside, and jobs that needed only the stores stopped too.

**Cause.** Since [2008](2008-cache-that-cannot-call-out.md), a cache that missed a source and was called by peers that it could not call took the fault for its own.

**Fix.** Such a cache names the sources that it misses in its answer to a probe. It steps aside only if a fit peer then calls to say that it reaches one.

**Test.** `cache.TestACacheStaysIfThePeerThatItCannotCallMissesTheOriginToo`, beside `cache.TestACacheThatCannotCallOutStepsAside`.

**Cost.** A header and a call between caches, which those of 0.5.0 ignore. A cache still gives way to a peer that reaches the source and that no pilot can call.
