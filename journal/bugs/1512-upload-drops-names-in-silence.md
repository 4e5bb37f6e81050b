# 1512: `dataset upload` left out names without a word

**Found by** an independent model tester of the fixes.

**How it showed.** A hard link was missing from the dataset. Through a symlink to the folder, `latest/` was kept and `v2/` was not.

**Cause.** The fix of 1338 told nobody, and counted every name as linked once the top folder was.

**Fix.** Each name that is left out is listed, and the one that passes the fewest symlinks is kept.

**Test.** `client.TestAnUploadThroughALinkKeepsTheRealNameAndTellsOfTheOthers`.

**Cost.** None.
