# An origin's removal was refused when its search was abandoned

**Found by** a run of the tests on two cores, in which `TestADrainReadsEachReplicaByItsOwnPath` failed.

**How it showed.** `admin node remove` exited 1 with "cannot tell whether any file is only at the origins b (draining): context canceled".

**Cause.** A search ends when the leadership does, or when a look at the grid finds other origins leaving. Its error was given as a verdict. The logs do not say which of the two it was in that run.

**Fix.** Such a search counts as still under way, so the client asks again.

**Test.** `TestARemovalOutlastsALookAtTheGrid`. The test that failed is unchanged.

**Cost.** None.
