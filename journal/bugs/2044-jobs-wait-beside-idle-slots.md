# 2044: jobs waited beside idle reclaimable slots

**Found by** an independent model tester of the operator's tools.

**How it showed.** One region had a busy steady slot, and another had eight idle reclaimable ones. Five plain jobs waited for over four minutes.

**Cause.** The wait for a steady machine was taken from the jobs whose home is its region. For a job with another home that came to nothing, however busy the machine was.

**Fix.** Such a job counts its own work in that queue, as it would at home.

**Test.** `schedule.TestJobsDoNotWaitBesideIdleSlotsForOneBusySteadySlotElsewhere`.

**Cost.** None that [many simulated nights](../steady-cores.md) show. Until those were run, the fix was only for jobs of unknown length.
