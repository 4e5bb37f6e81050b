# Steady pilots that stayed pending kept long jobs from idle machines

**Found by** an independent model tester of the fixes.
**How it showed.** A two-hour job waited beside an idle reclaimable pilot for a factory whose batch system never started its pilots. The fix of 801 brought it in.
**Cause.** A factory's offer counted as a steady machine however long it went unmet.
**Fix.** It counts until the job has waited as long as it would run, and at least 60 leases.
**Test.** `TestALongJobWaitsForAFactorysSteadyPilotsOnlyAsLongAsItWouldRun`.
**Cost.** Behind a slower batch queue than that, the job risks a reclaim.
**Later.** `tess why` and `tess grid` name the factory's site, where the latter blamed the inputs (`TestWhyNamesTheFactoryThatALongJobWaitsFor`).
**Open.** The wait is bounded, not gone, and starts again with a new leader or a new attempt. Until its first pilot starts, a queue that never moves looks like one that takes half an hour, so any shorter wait also puts long jobs on reclaimable machines behind ordinary batch queues. That is the worse bug (801), so it was not built.
Nor was running the job on the idle machine meanwhile, and moving it when a steady pilot comes. It would never end later, but P6 would have to allow it, and the log would have to mark such attempts for the next leader.
