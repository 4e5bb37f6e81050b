# A wave that takes both machines of a race discards the racer's work

**Found by** an independent model tester of the fixes for regions.

**How it showed.** The racer's state was at tick 84, and the job resumed at 13, from the first attempt's save.

**Cause.** A racer sends its save only when the leader tells it to, and not on its own machine's notice.

**Fix.** Open. It cannot know whether it is ahead, and sending regardless would bring back [4100](4100-lagging-racer-hides-saves.md). Its saves need a line of their own.

**Test.** `TestARacerSavesOnItsOwnMachinesNotice`, expected to fail.

**Cost.** None.
