# A job in pieces never ended while two regions could not reach each other

**Found by** an independent model tester of the core.

**How it showed.** The merge ran in one region and called the other's parts lost. Those steps ran again there, and so on: 71 merges in 15 minutes at a lease of 2 s.

**Cause.** A part that was made again went to the same caches as before.

**Fix.** A piece that runs after a merge has been tried puts its part in the stores.

**Test.** `TestAPartThatAMergeCouldNotGetIsMadeAgainForTheStores`, `TestAPartGoesToItsRegionUnlessItIsMeantForTheStores`.

**Cost.** A field in the binding, which pilots of 0.5.0 ignore. Such a part crosses the region's link twice. The steps behind the cut still run a second time.
