# 2044: jobs waited beside idle reclaimable slots

**Found by** an independent model tester of the operator's tools.

**How it showed.** One region had a busy steady slot, and another had eight idle reclaimable ones. Five plain jobs waited for over four minutes.

**Cause.** The wait for a steady machine was taken from the jobs whose home is its region. For a job with another home that came to nothing, however busy the machine was.

**Fix.** If its length is unknown, such a job counts its own work in that queue, as it would at home.

**Test.** `schedule.TestJobsDoNotWaitBesideIdleSlotsForOneBusySteadySlotElsewhere`.

**Cost.** None known.

**Still open.** A job with an estimate, or whose task has finished jobs, still waits: `known-issues/2044-estimated-jobs-wait-beside-idle-slots.py`.
Dropping `unknownLength` from the condition in `lifeWorthRisking` should end that. It moves four rows of the simulated nights both ways, the worst being medium tasks under faults, from 1.18 to 1.28.
There was no time to judge that over more seeds.
