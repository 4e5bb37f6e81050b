# 8591: room that was being gathered in a cache was lent again and again

**Found by** an independent model tester of the fix of 8455. **Fixed.**

**How it showed.** On a full grid, a job whose inputs take much of a cache was overtaken without end by jobs with inputs under an eighth of its own.

**Cause.** Gathering lapses when no pilot asks for two leases, which on a full grid is between any two jobs. Each new start forgot what had been lent.

**Fix.** That is forgotten only when room is gathered for another job. We know of no cost.

**Test.** `TestRoomThatIsBeingGatheredIsLentOnlyOnce`, which failed before. The tester's script passes.
