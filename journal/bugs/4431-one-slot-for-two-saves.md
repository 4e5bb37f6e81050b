# With one slot, a job may go on from the lesser of two saves

**Found by** an independent model tester of the fixes for regions. **Open.**

**How it showed.** As [3605](3605-reclaim-in-a-race.md), with no second slot. The racer had saved tick 74, and the job went on from tick 11.

**Cause.** Nothing shows which of two saves within one step is further on, so tess runs both. The second took only a slot that no waiting job wanted.

**Fix, in part.** If the other save may be ahead by more than one interval, its racer now takes the next slot that comes free in the job's region, and keeps it. It is tested in the scheduler only.

**Cost.** Such a job holds two slots until it ends, and its owner's share pays for both.

**Why one slot cannot do.** The programs of 3605 and [4100](4100-lagging-racer-hides-saves.md) look the same from outside, and the right choices for them are opposite. To run both in turn may take longer than to go on from the wrong one.

**Test.** `TestAForkIsTakenUpBesideWaitingJobs`. `TestAForkIsTakenUpWhereNoSecondSlotComesFree` is expected to fail.
