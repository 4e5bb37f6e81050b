# 711: jobs that waited for an origin kept their slots

**Found by** an independent model tester of the documented limits.

**How it showed.** With the origin down, two streaming jobs held both slots of a grid, and another user's job did not run. At `max_wait` they failed.

**Cause.** A read waited for as long as its cache sent heartbeats.

**Fix.** A read that gets nothing for ten leases, and for as long as the job's unsaved work took, ends the attempt at no cost in tries. The job is bound again only once its inputs are in a cache.

**Test.** `job.TestAJobGivesUpItsSlotOnlyIfWaitingCostsMore`, `schedule.TestAJobThatStarvedWaitsInTheQueueForItsInput`, `userapi.TestAJobWhoseInputDoesNotComeGivesUpItsSlot`.

**Cost.** Such a job's files are then fetched whole, even if it reads little of them. A new field in `Binding`, which a pilot of 0.5.0 ignores.

**Still open.** A job gives up its slot only once, since every interruption counts toward the 50 that fail it. So one whose inputs fit no cache keeps its slot at the second attempt.
