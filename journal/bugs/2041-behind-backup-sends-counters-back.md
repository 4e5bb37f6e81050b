# 2041: a backup taken with the clocks behind sent the counters back

**Found by** an independent model tester of the operator's tools.

**How it showed.** Such a backup was restored, and then an earlier one. Task ids went down, and `rm` freed nothing any more.

**Cause.** The backup seemed too old for the level that the grid's age gives, so its restore jumped above that level, to which the next one returned.

**Fix.** A counter that is below the level goes to it, whatever the backup's age. This was undone for dataset versions (2187), so their numbers could go down. A restore now goes on from [the stores' copy of the log](../log-tail.md), whichever backup it is given. The flaw is left only for two restores in a row that do without that copy.

**Test.** `queue.TestABackupWhoseTimeIsBehindSendsNoCounterBack`, `e2e.TestARestoreForgetsNothing`.

**Cost.** After a restore by a clock that was ahead, one made just as the true time catches up with it skips too little. A restore has always needed a right clock.
