# A drained store could not be removed just after the check had passed

**Found by** CI: `TestPromisesHoldWhileServersAreReplaced` failed now and then.

**How it showed.** `tess grid --check` passed, and `tess admin node remove` at once refused the store, saying to wait for the check. Nothing was lost.

**Cause.** The system was wrong, not the test. A removal asks the stores for their counts, as the check does. It then also looked at the store's last regular report, which could be from before the repair.

**Fix.** Only the stores' answers count. The removal is refused if a store joined, left, or began or stopped draining while they were asked.

**Test.** `TestAnOldReportDoesNotStopTheRemovalOfADrainedStore`, and `TestAStoreStaysIfAnotherIsDrainedWhileItsCopiesAreCounted`.

**Cost.** None.
