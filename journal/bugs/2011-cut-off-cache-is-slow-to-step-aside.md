# 2011: a cache that was cut off from many sources was slow to step aside

**Found by** an independent model tester of the core.

**How it showed.** With five stores it took over eight leases.

**Cause.** Each of three looks probed the suspects one after another.

**Fix.** Probing all at once brought the case from 8.4 leases to 5.4. Now the cache [connects through a peer](../cut-off-caches.md), and it takes 2.4.

**Test.** `cache.TestManySilentSourcesDoNotDelayARead`.
