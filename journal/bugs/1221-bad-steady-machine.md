# One bad steady machine failed every long job

**Found by** an independent model tester of the fixes.
**How it showed.** All three tries of a two-hour job went to the grid's only steady host, which was bad, beside idle reclaimable pilots. The fix of 801 brought it in.
**Cause.** The job was kept to steady machines, and the search for another host counted only those.
**Fix.** A job is not kept to steady machines if it has failed on all that fit and a reclaimable one is newer to it.
**Test.** `TestALongJobLeavesTheOnlySteadyMachineIfItFailedThere`.
**Cost.** Such a try risks a reclaim. Two more searches of the shapes at each review of a job that has failed; not measured.
