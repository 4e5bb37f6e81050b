# 2011: a cache that was cut off from many sources was slow to step aside

**Found by** an independent model tester of the core.

**How it showed.** With five stores it took over eight leases.

**Cause.** Each of three looks probed the suspects one after another.

**Fix.** A look probes them all at once.

**Test.** `cache.TestManySilentSourcesDoNotDelaySteppingAside`.

**Cost.** None. The looks still begin only when a fetch has tried every source of its file, for a quarter of a lease each.
