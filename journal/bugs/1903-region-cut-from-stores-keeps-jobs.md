# 1903: jobs that sent a file stayed in a region that could not reach the stores

**Found by** an independent model tester of the core.

**How it showed.** One region of two was cut from the stores. Half of a task's one-second jobs with `--send` stayed running beside the idle region, and failed at `max_wait`. A cut of only the region's caches did the same.

**Cause.** The read of sent files, software or an image never gave up its slot, and did not count as a wait for the stores. The cache sent heartbeats meanwhile.

**Fix.** It counts as a wait for the stores, so a pilot that is cut off says so and its jobs move, as in [714](714-pilot-gets-nowhere.md). It also gives up the slot as the read of an input does, together with the jobs that wait behind it. Such a job then avoids that host.

**Test.** `job.TestJobsWhoseSentFilesDoNotComeGiveUpTheirSlotsTogether`, `pilot.TestAJobThatWaitsForItsSentFilesIsStuckWhereNoStoreAnswers`, `dispatch.TestAJobWhoseSoftwareDidNotComeTriesAnotherPilot`, `binding.TestWaitsForSoftwareCountTowardMaxWait`.

**Cost.** Where only the caches are cut off, the region still takes jobs, and each loses ten leases on up to three hosts of each of its sites. After an outage of all stores that long, a job may wait for another host than the one that it was on.
