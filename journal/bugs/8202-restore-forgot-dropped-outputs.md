# 8202: outputs that were dropped since a backup were lost to tess after a restore

**Found by** an independent model tester of the operator's tools.

**How it showed.** A backup had a running task's outputs as committed and not yet delivered. They were then delivered and dropped. After `restore --backup-only`, tess called them lost, and their delivery never ended, though they were whole at the destination.

**Cause.** A restore lifts the tombstones of open tasks, and a store turned to a destination only on a tombstone.

**Fix.** If no store has an output whose folder may hold its only copy, the delivery looks there. It reads the files back as usual, and so logs the drop again. Finding nothing only makes it wait, since the output's holders may be down.
That leaves what a restore logs unchanged, and covers any other way of forgetting a drop.

**Test.** `e2e.TestOutputsThatWereDroppedSinceABackupAreFoundAtTheirDestination`.

**Cost.** Until that reading, which needs the destination, `get` and the check still call those outputs lost.
