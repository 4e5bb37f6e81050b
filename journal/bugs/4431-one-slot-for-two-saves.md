# With one slot, a job may go on from the lesser of two saves

**Found by** an independent model tester of the fixes for regions. **Open.**

**How it showed.** As [3605](3605-reclaim-in-a-race.md), with no second slot. The racer had saved tick 74, and the job went on from tick 11.

**Cause.** Nothing shows which of two saves within one step is further on, so tess runs both. The second takes only a slot that no waiting job wants.

**Why one slot cannot do.** The programs of 3605 and [4100](4100-lagging-racer-hides-saves.md) look the same from outside, and the right choices for them are opposite. On a busy grid, the second could wait its turn for a slot as a job does. That would double the cost of every such job, and was not tried.

**Test.** `TestAForkIsTakenUpBesideWaitingJobs`, expected to fail.
