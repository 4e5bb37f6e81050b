# A job used all its tries on a bad machine while the good one was briefly unknown

**Found by** repeated runs of `TestMachineThatFailsEveryJobBesideTheDataFailsNoTask`, of which one failed.

**How it showed.** In a grid three seconds old, five jobs had three tries each on the bad machine, and their task was held. The good machine, in another region, had joined.

**Cause.** By reading: a machine counted as another place to go only while it took work and one of its region's caches had reported. So a cache that starts, or a broken connection, made the bad machine the only one.

**Fix.** A machine counts for ten leases without a cache, and for two after it has stopped taking work. Idle pilots look at such jobs again at each sweep.

**Test.** `TestAFailedJobWaitsForAMachineWhoseCacheHasYetToBeHeard`, `TestAFailedJobWaitsForAMachineThatHasJustLostTouch`.

**Cost.** Those waits, where the other machine never becomes usable.
