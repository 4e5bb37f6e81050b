# A submit file's input dangled if the folder above it was an input too

**Found by** an independent model tester of the fixes.

**How it showed.** A job that transferred only `ana/sr` committed without a cut that a link led to.

**Cause.** The fix of 2036 kept the link that `ana` had given.

**Fix.** Among a submit file's inputs, the inner folder's copy wins.

**Test.** `client.TestAnInputOfASubmitFileIsWholeWithoutTheFolderAboveIt`.

**Cost.** Jobs that transfer `ana` get that copy too, as in 0.5.0.
