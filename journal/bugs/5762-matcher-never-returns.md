# 5762: a preempted job that was outranked stopped the whole grid

**Found by** the last [check of the promises](../promises-0.9.md), seed 57027, half an hour after the rule on peril had landed. It was never released. **Fixed.**

**How it showed.** Just after a restore the leader used one core and bound nothing. `tess grid --check` timed out, while all three matchmakers agreed on the leader, so none took over. Nothing was lost. A dump of the goroutines showed the loop.

**Cause.** When the matcher picks a job that a higher priority of the same user outranks, it posts that job again, and picks again. That ends only if the job then lands on a later board.
The new rule made a preempted job in peril urgent whether or not it was outranked, so it came back to the same place for ever.

**Fix.** No job that is outranked is urgent. The condition now guards all the ways to be urgent, and not one of them.

The matcher also now binds a job that comes first however often it is posted again, so no other such disagreement can loop.

**What is left.** A leader whose planner never returns keeps its place, since it still answers its followers. Only a restart ends that, which [it has since come to do itself](6201-5762-a-loop-that-hangs.md).

**Test.** `TestAPreemptedJobInPerilYieldsToItsUsersHigherPriority`, which hangs in the same loop without the fix.
