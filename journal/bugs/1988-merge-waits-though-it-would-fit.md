# A merge's last try waits for more disk than it needs

**Found by** an independent model tester of pilots.

**How it showed.** A merge that needs 36 MB got 10 and 20 MB, and then asked for 56 MB, which a pilot of 50 MB lacks. It waits, and `tess why` says that no pilot fits.

**Cause.** The fix of [1588](1588-merge-has-less-room.md) gives the last try twice its parts beside its doubled disk, as 0.5.0 did.

**Fix.** What a merge needs is unknown until it ends. Without that room, the merge of 1588 fails; with it at the second try, one that needs 18 MB waits beside a pilot of 30 MB.
So a merge that has run out of disk, and has fitted no machine for a lease, gets all that the largest has, if that is a quarter more than it last had.

**Test.** `TestAJobThatMayDoWithLessDiskGetsAllOfTheLargestMachines`.

**Cost.** It may run there in vain, which [costs no try](4760-smaller-machine-takes-last-try.md).
