# Code in other kinds of archive still took every job for job 0

**Found by** an independent model tester of the fixes.

**How it showed.** With `--reuse`, every job committed one seed if its code came from `pzstd`, in a self-extracting script, or in an executable jar.

**Cause.** The search of 4347 took a file whose first bytes it did not know for plain.

**Fix.** It knows zstd's skippable frames. A script that holds a zero byte counts as not searched, and so do eight more formats, so their jobs are told their numbers. Code that is hidden in any other way is like a name that is built at run time (2531).

**Test.** `TestWhatCannotBeReadIsNotTakenToHoldNothing`.

**Cost.** Such jobs reuse only jobs of their own number.
