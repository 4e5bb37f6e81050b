# A merge on a pilot that could not reach its parts never tried another

**Found by** an independent model tester of the core.

**How it showed.** A sound pilot was idle. With the parts on caches, every step ran again. With them in the stores, the merge held its slot for as long as the cut lasted.

**Cause.** As in 1908, one pilot's silence was taken for a loss. The wait for the stores had no end.

**Fix.** That of 1908. For a part in the stores, the merge is given back after five leases without progress if the leader hears all stores but at most one, since a copy is then up.

**Test.** `TestAPilotThatIsCutOffTakesNoPartForLost`, `TestAMergeLeavesAPilotThatCannotReachTheStoresOfAPartUnlessTheyAreDown`, `TestAMergeWhosePartsAreOutOfReachIsGivenBack`, `TestAMergeThatCannotReachItsPartsKeepsThemForAFewMoreTries`.

**Cost.** As in 1908. Between regions that are cut apart (1902), three merges fail before the parts are made again.
