# 1110: one user's wrong list failed the check

**Found by** an independent model tester of the fixes.

**How it showed.** A list named a file in an empty folder, and `grid --check` said that the origin could not read its archive.

**Cause.** The fix of 309 reported every name that could not be shown to be missing.

**Fix.** One that rests on one user's word is only logged at the origin.

**Test.** `origin.TestOneUsersWrongListIsNotTheOriginsTrouble`.

**Cost.** One question to a matchmaker for each such read.

**Still open.** The job still waits, and `tess why` does not give the cause.
