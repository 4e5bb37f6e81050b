# 7003 and 3132: one rule for whether copies suffice

**Found by** an independent model tester of the stores.

**How they showed.** In 7003, `admin node remove` took a drained store that had the only copies outside one site, and the loss of that site took 22 of 30 outputs.
In 3132, two stores on one machine, whose tokens named no site, committed outputs alone.

**Cause.** A commit asked `placement.Suffice`, but a removal, the audit and the freeing of a bad copy counted to two. A store also forgot an object with copies at one site if no other site's store was up to take one.
And `Suffice` took each store without a site for a site of its own.

**Fix.** All of them ask `Suffice` now, and so does the dropping of a surplus copy. An object stays in a store's backlog for as long as its copies do not suffice, and a removal waits for those.
It does not if the stores that remain are all at one site, or if the grid confirms nothing until a silent store has gone. A store that names no site is at that of any other on its machine.

Taking all such stores for one site would be safer still, but a grid with none named would then commit on any two, even of one machine. So those on different machines are still apart, and the check warns of it.

**Tests.** `store.TestCopiesThatStayAtOneSiteAreCountedThoughNoStoreCanMendThem`, `matchmaker.TestAStoreIsNotRemovedWhileOutputsWouldBeLeftAtOneSite` and `placement.TestAStoreThatNamesNoSiteIsAtThatOfItsMachine`.

**Cost.** A removal waits while the other sites' stores are full or down. A store without a site takes no second copy for another on its machine, unless the grid has no other site.

**A wrong test.** `TestCopiesThatStayAtOneSiteAreCountedThoughNoStoreCanMendThem` first demanded that one store count all ten objects, and failed about one run in two. An object is counted by the store that had it from the start; one that is sent a copy after its own survey does not count it again. The two stores' counts were never below their own 3 and 7, and one count is enough to refuse a removal. The test now names objects that all begin on the store which it asks.
