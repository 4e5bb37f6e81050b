# 2011: a cache that was cut off from many sources was slow to step aside

**Found by** an independent model tester of the core.

**How it showed.** With five stores it took over eight leases.

**Cause.** Each of three looks probed the suspects one after another.

**Fix, in part.** A look probes them all at once, which brings the case from 8.4 leases to 5.4.

**Still open.** The looks begin only when a fetch has tried every source of its file, for a quarter of a lease each. Beginning at the first failure would have caches recall each other for servers that neither needs, so that was not done. Only time is lost.

**Test.** `cache.TestManySilentSourcesDoNotDelaySteppingAside`, and for the rest `known-issues/2011-cut-off-cache-is-slow-to-step-aside.py`.
