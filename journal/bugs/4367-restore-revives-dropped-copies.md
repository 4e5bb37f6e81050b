# A restore made delivered outputs unreadable

**Found by** an independent model tester of the operators' tools.

**How it showed.** A `--drop-copies` task was partly done at the backup. After `restore --backup-only`, its delivered jobs were reported lost, and its delivery never ended.

**Cause.** Such a restore lifts all the tombstones of an unfinished task, and logged again only those of removed jobs. A store reads from a destination only where it has a tombstone.

**Fix.** It logs those of dropped copies again too.

**Test.** `TestARestoreLeavesDroppedCopiesAtTheirDestination`.

**Cost.** None.
