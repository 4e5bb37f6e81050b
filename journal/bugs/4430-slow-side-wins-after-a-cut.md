# After a cut, a fast attempt was stopped for a slow one's save

**Found by** an independent model tester of the fixes for regions.

**How it showed.** The cut-off machine had a third of the other's speed. When the cut ended, the sound attempt was stopped at tick 414, and the job resumed at 279.

**Cause.** The fix of [3610](3610-lead-lost-after-a-cut.md) took a longer run for more work, and the cut-off side has nearly always run longer.

**Fix.** Within one step, the other side wins only with four times the run time since their common save. With less, the live attempt runs on, and is raced from the other save on an idle slot. A later resume allows the same margin.

**Test.** `TestALeadThatASlowerMachineWouldExplainHidesNoSave`, and a case of `TestAnAttemptGivesWayToTheOneThatItReplacedIfThatRanOnFarAhead`.

**Cost.** With no idle slot, such a lead is lost, as it was in 0.7.0. That is [4431](4431-one-slot-for-two-saves.md).
