# Work that would go hours unsaved ran on reclaimable machines

**Found by** an independent model tester of the known limits.
**How it showed.** Five-hour jobs that could not save took reclaimable slots beside idle steady ones. Five-hour steps did too, with no warning.
**Cause.** The scheduler weighed the risk against a wait, counted only regions that had the inputs already, and took any job of two steps for one that saves.
**Fix.** It works out the longest time between saves: a whole run, a step, or `--save-every`. From an hour, the job and its inputs go only to steady machines, unless it names its sites or none fits. A new leader first waits a lease to hear of them. Shorter work prefers an idle steady slot, cold or not. Long steps and intervals are warned of.
**Test.** `TestWorkThatWouldGoAnHourUnsavedWaitsForASteadyMachine`, `TestUnsavedWorkTakesAnIdleSteadySlotFirst`, `TestALongJobsInputsGoToWhereTheSteadyMachinesAre`, `TestWorkThatWouldGoAnHourUnsavedIsWarnedOf`.
**Cost.** In virtual time, over 25 seeds, the median `night` goes from 1.28 to 1.32 times its bound, and the worst from 1.60 to 1.80. With `--divisible 0.7` it goes from 1.18 to 1.22, and the worst from 1.47 to 2.06. In one recorded night the refetch ratio rose from 1.17 to 1.28, near the aim of 1.3.
**Later.** Jobs with no estimate kept going to reclaimable machines until one of their task had finished. The longest that one has run so far now counts too (`TestJobsWithNoEstimateKeepOffReclaimableMachinesOnceAnotherHasRunAnHour`).
A job of unknown length now takes an idle steady slot first, however short the grid's other jobs are. One that has lost an hour in all keeps off reclaimable machines, where before it had to lose the hour at once. Its lost run was also passed as an estimate, which the forecast multiplied by its siblings' run time; it is now only a floor (`schedule/lost_test.go`).
**Open.** With no steady slot idle, a job that starts in its task's first hour can take a reclaimable one (`known-issues/801-unknown-length-is-risked.py`). After an hour it is [raced on an idle steady machine](../exposed-runs.md), so a reclaim then costs only its lead.
**Why no rule ends that.** Take a five-second job and a five-hour one, submitted alike while the steady slots are busy. Until one ends, the scheduler sees the same of both, so it starts both on the idle reclaimable slot or neither.
If neither, every plain submission waits beside idle machines for as long as other work holds the steady ones; that was tried, and undone. If both, the long one leaves only by being stopped, which loses all that a reclaim at that moment would, and for certain.
A replay with real processes scales the hour with its lease, which has a floor of 2 s, so in a short replay the hour is more than twelve intervals.
