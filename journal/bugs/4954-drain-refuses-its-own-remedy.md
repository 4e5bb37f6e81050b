# A drain never passed once a file had been replaced at both origins

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** The file had first been read during the drain. The check said to copy it again, and still failed after that.

**Cause.** The fix of [4822](4822-drain-lets-a-damaged-copy-name-the-hash.md) compared the leaver's copy only with the logged hash.

**Fix.** Bytes that an origin which stays has too are not lost, and pass.

**Test.** `TestADrainComparesAFileThatWasFirstReadWithoutItsOrigin`.

**Cost.** None.
