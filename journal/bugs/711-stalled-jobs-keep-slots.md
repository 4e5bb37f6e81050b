# 711: jobs that waited for an origin kept their slots

**Found by** an independent model tester of the documented limits.

**How it showed.** With the origin down, two streaming jobs held both slots of a grid, and another user's job did not run. At `max_wait` they failed.

**Cause.** A read waited for as long as its cache sent heartbeats.

**Fix.** A read that gets nothing for ten leases, and for as long as the job's unsaved work took, ends the attempt at no cost in tries. The job is bound again only once its inputs are in a cache.
If no cache can hold them it is bound without, and gives up each slot in turn. Every time counts toward the 50 interruptions that fail a job, so it waits a quarter of its earlier waits if that is longer: 32 times last 17 days.

**Test.** `meter.TestAJobGivesUpItsSlotOnlyIfWaitingCostsMore`, `schedule.TestAJobThatStarvedWaitsInTheQueueForItsInput`, `datasets.TestAJobWhoseInputDoesNotComeGivesUpItsSlot`, `binding.TestAJobThatStarvesAgainGivesUpItsSlotAgain`.

**Cost.** Such a job's files are then fetched whole, even if it reads little of them. A new field in `Binding`, which a pilot of 0.5.0 ignores.
An oversized job holds a slot between its turns, for longer as an outage goes on, and reads again what an attempt had read. After `max_wait` in all it keeps the slot until it fails.
