# A backup whose time was ahead gave the same ids at each restore

**Found by** an independent model tester of the operator's tools.

**How it showed.** A backup was taken with the clocks 9 hours ahead, and restored twice under right ones. Both histories got the same task and file ids, so a job committed the bytes of another file from the cache.

**Cause.** A restore took the later of the backup's time and the machine's. Counters are set by that time, which was then a constant.

**Fix.** A restore goes by the machine's clock alone. Two other constants are gone too. A grid's age counts from the start of its certificate, a year before it was made, so it is positive though that day's clock was ahead; a clock before then is refused.
A backup that is ahead, and whose counters are too, is taken to be as old as the grid.

**Test.** `TestARestoreGoesByThisMachinesClockThoughTheBackupIsAhead`, `TestABackupWhoseTimeIsAheadGivesNewIdsAtEachRestore`, `TestAGridIsOlderThanAnyClockByWhichItCanRun`.

**Cost.** After a restore task ids have at least 11 digits, and attempts and dataset versions 8.
