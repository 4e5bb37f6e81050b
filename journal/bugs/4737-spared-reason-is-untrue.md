# A spared try gave an untrue reason

**Found by** an independent model tester of the fixes.

**How it showed.** `tess show` said that a job had not run out of time on another machine, though it had.

**Cause.** The fix of [1643](1643-hanging-machine-gets-last-try.md) spares such jobs too, and kept the old words.

**Fix.** The reason now says that the other machine had not given it so long. Its last words stay, since release 0.6 knows the cause by them.

**Test.** `TestAJobThatNeedsThriceItsTimeOutlivesAMachineThatHangs`.

**Cost.** None.
