# Steady pilots that stayed pending kept long jobs from idle machines

**Found by** an independent model tester of the fixes.
**How it showed.** A two-hour job waited beside an idle reclaimable pilot for a factory whose batch system never started its pilots. The fix of 801 brought it in.
**Cause.** A factory's offer counted as a steady machine however long it went unmet.
**Fix.** It counts until the job has waited as long as it would run, and at least 60 leases.
**Test.** `TestALongJobWaitsForAFactorysSteadyPilotsOnlyAsLongAsItWouldRun`.
**Cost.** Behind a slower batch queue than that, the job risks a reclaim.
**Open.** The wait is bounded, not gone, and starts again with a new leader or a new attempt. `tess why` now names the site (`TestWhyNamesTheFactoryThatALongJobWaitsFor`); `tess grid` does not. A shorter wait was not built: a queue that never moves looks like one that takes half an hour, and behind that a long job must stay off reclaimable machines.
