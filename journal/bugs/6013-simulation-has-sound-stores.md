# The log's simulations had sound stores (the part of 6013 about the log)

**Found by** an independent model tester, from the project's own notes.

**How it showed.** A leader that never doubted its disk passed every seed, and no seed could reach [6401](6401-old-machine-outvotes-history.md).

**Cause.** The members' simulation had one sound register for all the stores. That of the stores' copy harmed one disk at a time, on either side.

**Fix.** Both now put a store's disk back together with a matchmaker's, while another store is behind and a third is silent. The members' simulation states the stores' rule again in ten lines; the other calls the product's.

**Tests.** `TestSeedsWithOldMachines` in each. `TestSeedsNoticeATestimonyThatBelievesRestartedStores` and `TestSeedsNoticeALeaderThatNeverDoubtsItsDisk` put the old rules back, and must see a loss.

**Cost.** About ten seconds of tests.
