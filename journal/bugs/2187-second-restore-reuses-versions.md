# 2187: a second restore could give a dataset version's number to other files

**Found by** an independent model tester of the fixes to storage and restore.

**How it showed.** After a restore, a script added 25 versions, a backup was taken, and it added 25 more. That backup was restored 35 s after the first, and the next version had a number that was used.

**Cause.** A restore that lacks the stores' log sets the versions to the grid's age in seconds, and a script can add more than one a second.

**Fix.** The leader now enforces the rate that the restore assumes. A version of a dataset or of software waits until it is below that level, so a restore needs no log to pass all that were given. The wait is at most a second, so a wrong clock stops nobody.

Earlier tries each left a case. Room for the backup's age missed a burst after the backup, and let a later restore go back; it is kept only for a history that release 0.7 wrote. Reading the stores' log needs the stores. A faster level would use up the 32 bits in 13 years.

**Test.** `queue.TestNoRestoreGoesBelowAVersionThatHasWaited`, `queue.TestABackupWhoseTimeIsBehindSendsNoVersionBack` and `e2e.TestNoVersionIsGivenTwiceAfterRestoresThatHearNoStore`.

**Cost.** After such a restore, one name gains at most a version for each second that has passed since. Other grids never wait. Two additions to one name are logged in turn.
