# `TMPDIR=/scratch/$USER.$$` was given to jobs

**Found by** an independent model tester of the fixes.

**How it showed.** `mktemp` failed in every job.

**Cause.** The fix of 4660 did not end a word at a dot.

**Fix.** It does, but for names that end in `CACHE_DIR`.

**Test.** `TestOnlyAnAccountsOwnScratchIsLeftOutOfItsVariables`.

**Cost.** None.
