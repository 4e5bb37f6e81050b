# A job whose saves were too large was stopped for steady pilots that it did not fit

**Found by** an independent model tester of the fixes.
**How it showed.** It was stopped on a reclaimable pilot that would have finished it, went back there, and was stopped again. The move, added for 803, brought it in.
**Cause.** The move was judged as if the job needed no time, while matching asked for its expected length. Nothing counted a job's moves.
**Fix.** It is judged with the time that matching will ask for, and a job is moved once.
**Test.** `TestAJobThatCannotSaveAfterAllMovesOnlyToASteadyPilotWithTimeForIt`, `TestAJobIsMovedForItsLargeSavesOnlyOnce`.
**Cost.** A job that comes back to a reclaimable machine stays there unsaved. Not measured.
