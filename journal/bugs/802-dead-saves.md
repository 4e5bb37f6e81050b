# Servers could not tell a held job's save from a cancelled job's

**Found by** the fixer of 802 and 1224, by reading.
**How it showed.** A full store dropped its oldest saves, even a held job's. A region's last cache could not drain over a removed task's save that the stores refused.
**Cause.** Only a commit discarded saves, so age stood in for being unwanted.
**Fix.** A server that is full, draining or short of a second copy asks the leader which of its jobs have ended, and drops their saves and parts. A store drops no other: it refuses the new one, whose job then counts as one that cannot save.
**Test.** `TestAFullStoreDropsOnlyTheSavesOfJobsThatHaveEnded`, `TestALastCacheDrainsOverTheProgressOfAJobThatHasEnded`, `TestADrainHandsOverTheSavesOfOnlyTheJobsThatMayRunAgain`.
**Cost.** A new call, `Custody.Ended`, at most once a lease from each such server. With no leader nothing is freed. A last cache still waits over a live job's save that no store takes, and the check names the job. Not measured.
