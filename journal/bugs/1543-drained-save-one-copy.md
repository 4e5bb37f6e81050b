# Drained caches left a save with one copy

**Found by** an independent model tester of the fixes.
**How it showed.** A region's only cache, or both together, were drained and removed. The check passed, one store lost its disk, and a held job resumed from nothing.
**Cause.** Each cache made one copy and counted on another cache for the second.
**Fix.** A hand-over goes on until two stores have it. If only one takes it while another might, a draining cache gives it to its peers, or waits and names the job.
**Test.** `TestALastCacheDrainsOnlyOnceTwoStoresHaveItsProgress`.
**Cost.** One cache's drain sends up to twice as much. A last cache waits while all stores but one are full or silent. Not measured.
**Later.** A save that was too large for all stores but one was still left on that one, and a draining store was content with one copy too. Both now wait, and name the job (`TestADrainLeavesTwoCopiesOfASaveThatOnlyOneStoreCanTake`). Such a drain lasts until the job ends or a second store has room.
