# A busy folder failed untraced jobs

**Found by** an independent model tester of the fixes.

**How it showed.** A job's software lay under a scratch disk on which others made files. It ran eight times, and failed.

**Cause.** The fix of 2205 had come to check every attempt.

**Fix.** At first that was undone, which left [2205](2205-relinked-file-is-missing.md) open. Now a late attempt is kept if the kernel's cache of names shows that nobody has looked for a new one.

**Still open.** Where that cache cannot say, as on a tmpfs, such a job fails again with the cause. That is the price of never committing a run that has missed a name.

**Test.** `TestANewNameThatNoProgramHasLookedForIsPassedOver`. `TestANewNameWhereTheKernelRemembersNone` is expected to fail.

**Cost.** The folder's mount points are made on the pilot's disk, not in memory.
