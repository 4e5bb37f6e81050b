# A restore gave out the seeds of ranges again

**Found by** an independent model tester of the fixes to restores.

**How it showed.** As [3121](3121-restore-repeats-seeds.md), with `--entries`.

**Cause.** Ranges had just got a key of their own, which a restore dropped.

**Fix.** A restore sets both keys alike.

**Test.** `TestATaskThatWaitedAtTheBackupSuppliesNoKeyOfSeeds`.

**Cost.** None.
