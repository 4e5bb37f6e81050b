# An origin's drain passed while one of its disks was unmounted

**Found by** an independent model tester of the operator's tools.

**How it showed.** The disk was away while the archive was copied and the origin drained. The check passed, though no other origin had its files.

**Cause.** A file that the draining origin did not list was taken to be nowhere.

**Fix.** The usual rule of [absence](../absence.md) applies: its own folder must show that it is gone, or an admin must say so. A file that stands on one user's list and has never been read is still excused, so that no such list can hold up a drain.

**Test.** `TestADrainWaitsForADiskThatIsAway`.

**Cost.** A drain needs `tess admin forget` for folders that were deleted under a dataset.
