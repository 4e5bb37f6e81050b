# 1210: sending a waiting merge one file gave it back its task's old ones

**Found by** an independent model tester of the fixes.

**How it showed.** After `retry TASK --send` and then `retry MERGE --send`, the merge ran the script from before both, and was complete.

**Cause.** Since the fix of 402 such a merge takes its task's files only as it starts, so the new file was laid over the old bundle.

**Fix.** Until then `Show` gives the files that it would start with, and the leader refuses a bundle that was laid over any others.

**Test.** `TestNewFilesAreNeverLost`, when a waiting merge is sent another file.

**Cost.** None.
