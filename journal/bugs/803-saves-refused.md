# A save that was large, or met a full cache, was never kept

**Found by** an independent model tester of the known limits.
**How it showed.** With 64 MB caches, a job with a 10 MB state resumed at its start after a reclaim with notice. So did jobs whose caches were full of live or cancelled jobs' saves.
**Cause.** Only caches took saves.
**Fix.** A save that no cache takes goes to two stores, and is deleted there when its job commits. An attempt that follows one which went on unsaved is placed as a job that cannot save.
**Test.** `TestASaveThatNoCacheTakesGoesToTheStoresUntilItsJobEnds`.
**Cost.** Such saves cross the link twice at every interval, outside the 3% for spare copies. Not measured.
**Open.** A save over a twentieth of every store is still not kept, and the running attempt is not moved. Only `tess why TASK.JOB` says so.
