# One lost object hid the outputs of 5,000 jobs (5402)

**Found by** the model that [moved old records to the stores](../old-tasks.md). **One lost object now hides nothing. The loss of two, or of the whole centre, still does.**

**How it showed.** If every copy of a volume was lost, its jobs could not be listed or fetched, though their outputs were on other stores. Volumes had no more copies than any output, so they doubled the outputs that three lost stores put out of reach.

**Cause.** Only the volume says which object is a job's output.

| Option | Verdict |
|---|---|
| Rebuild records from the stores' objects | Not built. An object does not say that it committed: a racer's, or one on a store that returns with an old disk, looks the same. Nor does it have the job's values, inputs or skipped steps, so an incomplete output would pass for a whole one. |
| Keep each output's name and hash in the state | About 36 bytes a job, where 3.7 stay now. A year would be 26 GB more, and its restore would take half an hour. It still lacks the values. |
| Keep volumes in backups | A backup would need the stores to be up, and grow without end. It helps only after a restore. |
| More copies for volumes, in the stores' policy | Repair, the dropping of surplus copies and drains all take one number, and stores of 0.9 would drop the further copies during an upgrade. |
| **A second object, on other stores** | Chosen. Stores treat it as any object, and the log does not change. |

These sizes are calculated.

**Fix.** Each volume has a spare with the same bytes, whose name follows from its own. The leader picks a name that puts the two on different stores, as far as there are enough. A reader takes either.
If no store has one of them, the leader writes it from the other: at once if its comparison of the stores with the log finds that, and otherwise on a walk over 1,024 tasks each lease. That walk also gives spares to the volumes that 0.9 wrote.

With six central stores or more, six must be lost before repair has run. With twelve, three lost stores used to take one volume in 220, and now take none.

**What is open.** With three central stores both objects are on all three, so the spare helps only against damage to one object. If the whole centre is lost, outputs that live in the regions are still hidden.
A spare in its jobs' region would mend that. Regional stores send the centre every object that has no home with them, so it needs a home in the log.

**Cost.** Twice the bytes and objects for old records on the stores, and one question to each store each lease. While a volume's stores are silent, a reader may wait 20 s for its refusal, and not 10.

**Tests.** `TestAVolumeOutlivesTheLossOfEitherObject`, `TestAVolumeAndItsSpareShareNoStoreIfThereAreEnough` and `TestEachVolumeIsVisitedOnceInALap`. `TestAnOutputWhoseJobsRecordIsLost` is still expected to fail.
