# 2187: a second restore can give a dataset version's number to other files

**Found by** an independent model tester of the fixes to storage and restore.

**How it showed.** After a restore, a script added 25 versions, a backup was taken, and it added 25 more. That backup was restored 35 s after the first, and the next version had a number that was used.

**Cause.** Since the fix of 2041 a counter below the grid's level goes to it, and the level of versions rises by only one in each second.

**Fix.** That fix is undone for versions: the level must also leave room for the backup's age. It stayed open if the backup is from before the burst, which it then cannot show. A faster level was ruled out: versions have 32 bits, which 10 a second would use up in 13 years.
A restore now goes on from [the stores' copy of the log](../log-tail.md), and numbers simply continue. `--backup-only` reads that copy too, if any store answers, and counts from its highest version.
The flaw is left only for a second restore that can read no store's copy.

**Test.** `queue.TestASecondRestoreSkipsABurstOfVersionsThatItsBackupShows`. `queue.TestASecondRestoreSkipsABurstOfVersionsThatOnlyTheStoresLogShows`. `e2e.TestARestoreForgetsNothing` and `e2e.TestGoingBackToABackupKeepsTheLaterVersionsUnusedAndTheLaterBans`.

**Cost.** 2041 was open again for versions alone.
