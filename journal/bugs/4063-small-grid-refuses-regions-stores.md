# A grid of one matchmaker no longer works on a region's two stores

**Found by** an independent model tester of the stores' fixes. **Open.** It is the price of the fix of [3506](3506-silent-region-small-grid.md).

**How it shows.** The three central stores are down, and a region's two are up. `submit` exits 75, where 0.7.0 accepted it.

**Why it stays.** Suppose that the region confirms a task alone. The matchmaker's disk is then put back, and it starts with the centre up and the region silent. It sees just what it would in 3506, where no such task exists. So it must wait there, or refuse here, or forget the task.

Two other ways were rejected. The matchmaker could note on its own disk that it has gone on with one zone, but an old disk lacks the note, so that trades a wait for a loss. Undoing the fix brings back the likelier wait: a silent region and a restart, against the loss of every central store beside a running matchmaker.

**Test.** `TestASmallGroupWorksOnARegionsStores` is expected to fail.
