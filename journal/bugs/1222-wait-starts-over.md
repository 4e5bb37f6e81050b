# The wait for dead caches began afresh with each attempt

**Found by** an independent model tester of the fixes.
**How it showed.** A region died with a job's save. On pilots that lasted less than the saved work, the job never computed again. The fix of 804 brought it in.
**Cause.** Each attempt, and each merge, counted the wait from its own start.
**Fix.** The binding gives the time of the attempts since the last save or finished piece, and the pilot takes it off the wait. After 32 such attempts, which the history may not all hold, only the least wait is left.
**Test.** `TestTheWaitForASaveIsCountedOverAllAttemptsSinceIt`, `TestWhatEarlierAttemptsWaitedForASaveIsNotWaitedAgain`, `TestWhatEarlierMergesWaitedForAPartIsNotWaitedAgain`.
**Cost.** Two new fields in the binding. Attempts that saved nothing for another reason shorten the wait too.
**Later.** `tess why` spoke of inputs during that wait. The pilot now says that the attempt is loading its save, and `tess why` says so (`TestWhyDoesNotBlameTheInputsOfAJobThatHasNone`).
