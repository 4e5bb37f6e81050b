# 7004: a store with a disk out served no dropped output to later tasks

**Found by** an independent model tester of the stores.

**How it showed.** The one store that could use a destination lost one of three disks. A task that read outputs from there waited for ever, while `tess get` read them.

**Cause.** The store turned to the destination only when it knew that it lacked the object, which it never knows while a disk is out.

**Fix.** A tombstone decides, as it does for `get`.

**Test.** `store.TestADiskThatIsOutHidesNoDeliveredOutput`.

**Cost.** None.
