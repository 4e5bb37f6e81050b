# 905: a job of steps went to pilots that ended before its first save

**Found by** an independent model tester of the sites.

**How it showed.** Steps of 20 s went to 3 of 3 pilots with 10 s to live.

**Cause.** Any job that saves needed no time, though steps cannot save on notice.

**Fix.** With `--time` and `--estimate` and no checkpoint, it needs one step's share of the estimate. With only one of them the scheduler's guess holds as before: a loose limit alone must not strand a job.

**Test.** `dispatch.TestAJobOfStepsNeedsTheTimeOfOne`.

**Cost.** Such a job waits while no pilot has the time for a step.
