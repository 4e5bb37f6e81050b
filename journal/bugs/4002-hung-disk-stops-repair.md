# A hung disk on one store stopped the others' repair

**Found by** an independent model tester of the core.

**How it showed.** One disk of a store hung while jobs uploaded to it. They committed on two other stores, which were then replaced one at a time. 11 of 32 outputs were lost, and both removals were accepted.

**Cause.** A write to one of several disks was not given up when that disk hung, so the store said for ever that those objects were being uploaded. The others put off their repair, and did not count them as single copies.

**Fix.** A write ends when its disk is found to hang. An upload to a store that does not have the object puts off a repair for only about a minute. Meanwhile an object with one copy is counted as such, so that no check or removal passes over it.

**Test.** `TestAWriteEndsWhenItsDiskIsFoundToHang` and `TestAnUploadThatIsStuckHoldsUpNoRepair`.

**Cost.** One goroutine for each write to a store with several disks. Just after a survey under load, the check may name a single copy that is about to get its second. Not measured.
