# A drain passed just after a dataset had gained a file of the draining origin

**Found by** an independent model tester of the operator's tools.

**How it showed.** The check passed, and failed 3 s later. In between, the origin could be removed.

**Cause.** A search's verdict stood for a quarter of a lease, and for a removal until the next search had ended, whatever had been added.

**Fix.** A search remembers the datasets that it has cleared. Before its verdict is given, the others are looked at. If that takes over 2 s, the check waits for the next search.

**Test.** `TestADrainCountsADatasetThatIsAddedAfterItsCheck`, `TestARemovalTakesTheWordOfTheLastSearchWhileTheNextRuns`.

**Cost.** While an origin is down or draining, each check lists the datasets once more. Not measured.
