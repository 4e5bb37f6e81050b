# A move took a copy of sole copies that had been cut short

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** No store saw both places. A copy with the manifest and one job of four passed, and so did one with only the mark. `get` then lacked those jobs.

**Cause.** A completed folder was judged only by its manifest, and an open one only by its count of lists.

**Fix.** Every folder of sole copies must have a list for each job whose copies were dropped. For 32 of those jobs, evenly spread and including the last by name, the last file must be there with its size.

**Still open.** Any other file can be missing. A store's drain also leaves unjudged the folders that it has not reached in 16 s ([4951](4951-drain-trusts-a-mark.md)).

**Test.** `TestOnlyCopiesAreNotLeftForACopyThatWasCutShort`. `TestAMoveSeesEveryFileOfACopyOfOnlyCopies` is expected to fail.

**Cost.** The leader counts each such task's jobs, and a store makes up to 65 more requests for each folder. Not measured. It is a sample, as the manual says.
