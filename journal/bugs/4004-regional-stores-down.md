# Jobs over outputs on stores that were down filled the region's slots

**Found by** an independent model tester of the core.

**How it showed.** Fifteen seconds after a region's two stores died, a chained task held every slot and waited there.

**Cause.** An output counted as present in the region where it had committed, whatever had become of the stores.

**Fix.** While two stores of a region that is otherwise in touch are down, chained tasks are read afresh with those inputs counted as cold. A job is then bound only once a cache has them.

**Test.** `TestAJobTakesNoSlotWhileTheStoresOfItsInputAreDown`, `TestAnInputWhoseStoresHaveGoneIsColdThoughAJobStillReadsIt`.

**Cost.** Jobs that were bound before the stores were known to be down still wait in their slots, until they give up as before.
