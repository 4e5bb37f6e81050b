# 1110: one user's wrong list failed the check

**Found by** an independent model tester of the fixes.

**How it showed.** A list named a file in an empty folder, and `grid --check` said that the origin could not read its archive.

**Cause.** The fix of 309 reported every name that could not be shown to be missing.

**Fix.** One that rests on one user's word is only logged at the origin.

**Test.** `origin.TestOneUsersWrongListIsNotTheOriginsTrouble`.

**Cost.** One question to a matchmaker for each such read.

**Second fix.** The job waited, and `tess why` gave no cause. A cache now tells the leader why its first 64 failing orders failed, and `tess why` repeats that for a job that lacks one of those files. `datasets.TestWhyGivesTheCauseThatAnInputWaitsFor` shows it. The job still waits, since the folder may be a disk that is away.
