# 2041: a backup taken with the clocks behind sent the counters back

**Found by** an independent model tester of the operator's tools.

**How it showed.** Such a backup was restored, and then an earlier one. Task ids went down, and `rm` freed nothing any more.

**Cause.** The backup seemed too old for the level that the grid's age gives, so its restore jumped above that level, to which the next one returned.

**Fix.** A counter that is below the level goes to it, whatever the backup's age. This was undone for dataset versions (2187), so for them the bug is open: their numbers can go down, and one can be used twice if the count, or a later restore, reaches those that were jumped to.

**Test.** `queue.TestABackupWhoseTimeIsBehindSendsNoCounterBack`. What is open: `queue.TestABackupWhoseTimeIsBehindSendsNoVersionBack`.

**Cost.** After a restore by a clock that was ahead, one made just as the true time catches up with it skips too little. A restore has always needed a right clock.
