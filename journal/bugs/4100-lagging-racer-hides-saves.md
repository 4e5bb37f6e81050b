# A racer that was behind hid its rival's stored saves

**Found by** an independent model tester of the fixes for regions.

**How it showed.** The first attempt had stored a save at tick 136 when it was reclaimed. The job resumed from its slower racer's, at tick 55.

**Cause.** The fix of [3605](3605-reclaim-in-a-race.md) had every surviving racer save, and its later number hides the other's saves.

**Fix.** A racer saves only if it is shown to be ahead: it has finished more steps, or within a step has had over twice its rival's processor time. Otherwise it is stopped, as before that fix. A rival's save with more steps still wins.

**Test.** `TestARacerThatIsNotShownToBeAheadHidesNoSave`, `TestARacerLeadsWithinAStep`.

**Cost.** Part of 3605 was open again, until racers got a line of saves of their own.
