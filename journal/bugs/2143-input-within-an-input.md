# A submit file's input dangled if the folder above it was an input too

**Found by** an independent model tester of the fixes.

**How it showed.** A job that transferred only `ana/sr` committed without a cut that a link led to.

**Cause.** The fix of 2036 kept the link that `ana` had given.

**Fix.** Among a submit file's inputs, a link with `..` arrives as a copy, as HTCondor's manual says of links to files. At first only an inner input's copy won, which missed an input behind a link (2232).

**Test.** `client.TestAnInputOfASubmitFileIsWholeWithoutTheFolderAboveIt`.

**Cost.** As in 0.5.0, what a job writes there misses the link's target: see [2227](2227-condor-folder-link-is-a-copy.md).
