# A drain never passed once a file had been replaced at both origins

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** The file had first been read during the drain. The check said to copy it again, and still failed after that.

**Cause.** The fix of [4822](4822-drain-lets-a-damaged-copy-name-the-hash.md) compares the leaver's copy with the logged hash, for as long as a dataset has that entry.

**Fix.** The message names the last step, which is to remove the old version of the dataset.
Passing once an origin that stays has the same bytes was built and undone: it also passes when a damaged copy has been read and then mended, and nobody would hear of the wrong results.

**Test.** `TestADrainIsNotSatisfiedByALaterCopyOfAFileThatWasRead`.

**Cost.** A version whose bytes no origin has any longer must be removed before the drain ends.
