# 1032: a cache whose reads failed fetched the same blocks without end

**Found by** an independent model tester of the core.

**How it showed.** The origin sent one block 125 times in 45 s, a quarter of the jobs never ran, and the check passed.

**Cause.** A block that could not be read was dropped and fetched again. Only writes counted toward the disk's health.

**Fix.** After two refused or eight garbled reads in a row, or one that hangs, the cache steps aside as in [715](715-half-dead-cache-stays-owner.md). It is tried again after two leases, and after twice as long at each repeat.

**Test.** `cache.TestACacheThatCannotReadItsBlocksStepsAside`.

**Cost.** A region's only cache is out for two leases after such a fault, even one that has passed. Each new try fetches a few blocks in vain.
