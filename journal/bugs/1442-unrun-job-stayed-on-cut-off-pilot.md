# A job waited, unrun, on a cut-off pilot beside an idle sound one

**Found by** an independent model tester of the fixes.

**How it showed.** On its third pilot that reached no store, a job stayed until an unrelated one committed.

**Cause.** The bound of two moves, which keeps a job from running again and again, also held attempts that had not started.

**Fix.** An attempt that still waits for a store has ten more moves: twelve to any pilot, and up to twenty to sites that commit.

**Test.** `TestAJobThatHasNotRunMovesOnPastTwoCutOffPilots`. The bounds of twelve and twenty have no test.

**Cost.** Up to ten more of the 50 lost pilots that a job may have. That is why a bound stays: past it a job waits as before, and does not fail.
