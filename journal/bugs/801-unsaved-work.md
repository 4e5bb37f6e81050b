# Work that would go hours unsaved ran on reclaimable machines

**Found by** an independent model tester of the known limits.
**How it showed.** Five-hour jobs that could not save took reclaimable slots beside idle steady ones. Five-hour steps did too, with no warning.
**Cause.** The scheduler weighed the risk against a wait, counted only regions that had the inputs already, and took any job of two steps for one that saves.
**Fix.** It works out the longest time between saves: a whole run, a step, or `--save-every`. From an hour, the job and its inputs go only to steady machines, unless it names its sites or none fits. A new leader first waits a lease to hear of them. Shorter work prefers an idle steady slot, cold or not. Long steps and intervals are warned of.
**Test.** `TestWorkThatWouldGoAnHourUnsavedWaitsForASteadyMachine`, `TestUnsavedWorkTakesAnIdleSteadySlotFirst`, `TestALongJobsInputsGoToWhereTheSteadyMachinesAre`, `TestWorkThatWouldGoAnHourUnsavedIsWarnedOf`.
**Cost.** In virtual time, over 25 seeds, the median `night` goes from 1.28 to 1.32 times its bound, and the worst from 1.60 to 1.80. With `--divisible 0.7` it goes from 1.18 to 1.22, and the worst from 1.47 to 2.06. In one recorded night the refetch ratio rose from 1.17 to 1.28, near the aim of 1.3.
**Later.** Jobs with no estimate kept going to reclaimable machines until one of their task had finished. The longest that one has run so far now counts too (`TestJobsWithNoEstimateKeepOffReclaimableMachinesOnceAnotherHasRunAnHour`).
**Open.** Those that start in the task's first hour are still taken for typical ones (`known-issues/801-unknown-length-is-risked.py`). Nothing tells a five-hour job from a five-second one before it runs, so a rule must treat both alike, and moving one later costs all that a reclaim would. Taking both for long was tried: in that test a job then waited beside an idle pilot while the only steady slot was busy. So would every plain submission, for as long as other work holds the steady slots. It was undone.
A replay with real processes scales the hour with its lease, which has a floor of 2 s, so in a short replay the hour is more than twelve intervals.
