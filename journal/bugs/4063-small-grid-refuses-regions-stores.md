# A grid of one matchmaker no longer works on a region's two stores

**Found by** an independent model tester of the stores' fixes. **Partly fixed.** It is the price of the fix of [3506](3506-silent-region-small-grid.md).

**How it shows.** The three central stores are down, and a region's two are up. `submit` exits 75, where 0.7.0 accepted it.

**Fix.** When one store has been left outside a zone for a lease, the leader logs that any two stores will do. It acts on that once two zones have the entry, so an older disk hears of it at its start, and a newer one waits for all stores but one. It takes the waiver back when stores return, and never gives one that would stop a start which zones allow. So a centre that is lost store by store no longer stops the grid.

**Why the rest stays.** If the central stores all go at once, none has the entry. Suppose that the region confirms a task alone. The matchmaker's disk is then put back, and it starts with the centre up and the region silent. It sees just what it would in 3506, where no such task exists. So it must wait there, or refuse here, or forget the task.

Three other ways were rejected. Counting any two stores until a region has fallen silent is sound too, and would end this bug, but a start would wait again if the region and the matchmaker fail together, as in a power cut. The matchmaker could note on its own disk that it has gone on with one zone, but an old disk lacks the note, so that trades a wait for a loss. Undoing the fix brings back the likelier wait: a silent region and a restart, against the loss of every central store beside a running matchmaker.

**Cost.** A new logged command, once every matchmaker is upgraded.

**Test.** `TestASmallGroupGoesOnWithARegionAfterLosingTheCentreStoreByStore`. `TestSeedsWithZones` passed seeds 1 to 8,000, with over 3,000 old matchmakers' disks. `TestASmallGroupWorksOnARegionsStores` is expected to fail.

**In release 0.9** [a rule](../log-rule.md) has replaced what is described here.
