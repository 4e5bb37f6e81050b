# Steady pilots that stayed pending kept long jobs from idle machines

**Found by** an independent model tester of the fixes.
**How it showed.** A two-hour job waited beside an idle reclaimable pilot for a factory whose batch system never started its pilots. The fix of 801 brought it in.
**Cause.** A factory's offer counted as a steady machine however long it went unmet.
**Fix.** It counts until the job has waited as long as it would run, and at least 60 leases.
**Test.** `TestAJobOfRareSavesWaitsForAFactorysSteadyPilotsOnlyAsLongAsItWouldRun`.
**Cost.** Behind a slower batch queue than that, the job risks a reclaim.
**Later.** `tess why` and `tess grid` name the factory's site, where the latter blamed the inputs (`TestWhyNamesTheFactoryThatALongJobWaitsFor`).
**Then.** A job that cannot save waits only 20 leases, takes an idle slot, and is [raced on the steady pilot](../exposed-runs.md) when that comes (`TestAJobStartsBesidePendingSteadyPilotsAndIsRacedWhenOneComes`).
