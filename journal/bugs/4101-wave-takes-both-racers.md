# A wave that took both machines of a race discarded the racer's work

**Found by** an independent model tester of the fixes for regions.

**How it showed.** The racer's state was at tick 84, and the job resumed at 13, from the first attempt's save.

**Cause.** A racer sent its save only when the leader told it to, and not on its own machine's notice.

**Fix.** A racer saves as any attempt does, to [a line of its own](3605-reclaim-in-a-race.md), and the race is taken up again from both lines.

**Test.** `TestARacerSavesOnItsOwnMachinesNotice`.

**Cost.** As for 3605.
