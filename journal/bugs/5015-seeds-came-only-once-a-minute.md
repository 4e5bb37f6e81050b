# 5015: after a restore, seeds came only once a minute

**Found by** an independent model tester of restores.

**How it showed.** After a restore without the stores' logs, a task of 20 seeds was told that it would have them in 1 s, until its command gave up after 30 s.

**Cause.** Seeds come back with the queue's age, and only a sweep moves that. Sweeps are a minute apart.

**Fix.** Once a task has had to wait for seeds, the leader sweeps after a twelfth of a lease, as it does for tasks that are about to expire. With a lease of 6 s the same task was accepted within 4 s of the restore.

**Test.** `queue.TestAUserWhoHasHadEverySeedIsRefusedAlone` checks that the leader is told. The sweep itself was tried by hand on a running grid.
