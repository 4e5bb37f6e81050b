# A store of 0.7.0 that was down kept copies from being dropped

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** One store was down while the matchmakers were upgraded. `--drop-copies` deliveries kept their copies, and nothing said so.

**Cause.** The fix of 3126 takes a store whose release is not noted for one of 0.6.

**Fix.** The release is now noted from reports too, and `tess why TASK.JOB` says that the copies were kept, and how to drop them.

**Open** for a store that no upgraded leader has heard. Nothing tells its release, and to keep copies does less harm than to tell readers that an output is gone.

**Test.** `TestAStoresReleaseIsNotedFromItsReportsToo`. `TestAStoreThatHasBeenDownSinceTheUpgradeKeepsNoCopies` is expected to fail.

**Cost.** None.
