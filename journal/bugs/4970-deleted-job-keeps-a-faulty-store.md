# A deleted job keeps a faulty store at a destination

**Found by** an independent model tester of the last check. The fixes of 4830 and 4958 caused it. **Open.**

**How it showed.** After an owner had deleted one job from a folder of sole copies, `apply` refused to take a dead store out of `stores`, and a store with a read-only mount could not be drained.

**Cause.** A folder that lacks something is excused only if a probe shows that the store which goes has the same disk. A faulty store cannot write or see the probe.

**Fix.** None. To refuse is the safe side: the job may be on that store's disk.

**Test.** `TestADeadStoreIsTakenOffADiskFromWhichAnOwnerHasDeleted` is expected to fail.

**Cost.** Nothing is lost.
