# A cache that has missed a new origin or store fails sound jobs

**Found by** an independent model tester of the core. **Open.** Release 0.7.0 has it too.

**How it showed.** One cache was paused or cut off from the matchmakers while a second origin joined. One or two of 16 jobs then failed for good, saying that their file was not in the archive. With new stores, a chained job called a sound output lost.

**Cause.** A cache's refusal is final once all the servers of its last directory have refused, and the leader believes that report.

**Fix.** None was tried. A read could carry its binding's directory epoch, and a refusal be final only from a cache that has that epoch. An unknown name among the file's origins is not enough, since that origin may have been removed.

**Test.** `TestAFileOnAnOriginThatTheCacheHasNotHeardOfIsNotCalledMissing`, expected to fail.
