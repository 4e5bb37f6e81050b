# After an upgrade, an old disk could do without the only stores that knew better

**Found by** an independent model tester of the stores' fixes, by reading.

**How it showed.** Only in a test of the leader's decision. A sole matchmaker of 0.7 confirms work on a region's two stores while the centre's are down. Its disk is put back, it is upgraded, and it starts with the centre up and the region silent. It would serve, and forget that work.

**Cause.** The fix of [3506](3506-silent-region-small-grid.md) does without a zone because no leader counts on one alone. Leaders of 0.7 did.

**Fix.** Each leader logs that it knows of zones. A start does without a zone only if every leader since the last that the answering stores have known did so too.

**Test.** `TestASmallGroupDoesWithoutARegionOnlyOnceNoOlderLeaderCanHaveCountedOnIt`.

**Cost.** At its first start after the upgrade, a grid of one or two matchmakers waits for all its stores but one, as 0.7 did. A new field in the ledger.
