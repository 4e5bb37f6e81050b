# Any user could undo every withdrawal of a share

**Found by** an independent model tester of the fixes to access.

**How it showed.** After a reader had withdrawn 4,200 shares of their own, their old capability worked again. No release had it.

**Cause.** The directory forgot all but the last 4,096 withdrawals.

**Fix.** The oldest entry that it keeps then stands for every share, so all earlier capabilities that rest on one end. We rejected a bound for each user, which leaves the directory's size unbounded.

**Test.** `TestNoFloodOfWithdrawalsUndoesOne`.

**Cost.** Such a flood stops others' `cat` and `run-local` of shared datasets, which must be run again. Jobs are not affected.
