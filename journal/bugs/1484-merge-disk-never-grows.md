# A cut job's merge never got more disk, and failed for good

**Found by** an independent model tester of the fixes.

**How it showed.** With parts of 48 MB, `--disk 10MB` and a merge that needs 3 MB of scratch, all three tries ran out of 96 MB. 0.5.0 committed.

**Cause.** The fix of 215 gave the merge twice its parts less the job's disk, to which that disk was added again. So raises cancelled out, and one that passed the parts even took the room away.

**Fix.** If the parts pass the disk that the job asked for, the merge gets twice their size beside its disk, as in 0.5.0, however that has been raised. Otherwise it has the whole job's disk, raises included.

**Test.** The queue's story `merge-room`.

**Cost.** Such a merge asks for `--disk` more than it did, so it may fit fewer pilots. A job whose outputs pass its `--disk` may thus need a larger pilot when cut than when whole and raised.
