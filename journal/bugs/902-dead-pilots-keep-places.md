# 902: pilots that would never work kept a site's places

**Found by** an independent model tester of the sites.

**How it showed.** Pilots that Slurm held blocked the site after its file was mended. A local pilot's place stayed taken while a helper from its setup ran.

**Cause.** Stuck pilots counted as coming. The helper inherited the lock by which a local pilot was known to live.

**Fix.** A stuck pilot is withdrawn at a restart, or after `join_within` as a failure. A local pilot is also known by its process's start time.

**Test.** `factory.TestStuckPilotsAreReplaced`, `backend.TestASetupsHelperDoesNotKeepALocalPilotsPlace`.

**Cost.** A pilot that is held for longer than `join_within` loses its place in Slurm's queue.
