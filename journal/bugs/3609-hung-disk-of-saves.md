# A hung disk of saves made a working cache look down

**Found by** an independent model tester of the caches.

**How it showed.** One disk of three hung. The cache served, but was shown as down, its metrics hung, and no disk was named.

**Cause.** Files were renamed and deleted under the lock of the index, which the status needs.

**Fix.** No call to a disk is made under that lock. A lock for each job and disk keeps a deletion from crossing a repeat of the same save. The disk is then set aside as in [3603](3603-dead-disk-of-saves.md).

**Test.** `TestAHungDiskStopsNeitherTheStatusNorLaterSaves`.

**Cost.** None.
