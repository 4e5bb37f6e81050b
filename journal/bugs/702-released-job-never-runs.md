# A job released by its number from a held task never ran

**Found by** an independent model tester of steps and pieces.

**How it showed.** `tess release T.2` was accepted, and the job stayed queued.

**Cause.** The hold closed the task in the scheduler, which ignored offers for it.

**Fix.** A waiting job opens its task. It is not cut, since the end of a piece would hold it again. One that must wait for its owner's choice of rules is held again, with that reason.

**Test.** `TestAJobThatIsReleasedFromAHeldTaskRunsWhole`, `TestAnOldTaskWhoseMeaningIsUnknownIsHeldUntilItsOwnerChooses`.

**Cost.** The states of the held task's jobs are read once.
