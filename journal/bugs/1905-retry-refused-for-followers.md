# A retry was refused while the tasks that waited for it held the user's room

**Found by** an independent model tester of the core.

**How it showed.** At `max_queued_per_user`, `tess retry` of a failed task exited 75 for as long as its followers waited, and they waited for it.

**Cause.** The fix of 413 left waiting jobs out of the count only for a task that starts.

**Fix.** A retry is counted in the same way. The leader logs the wider limits with it, so the logged command is unchanged.

**Test.** `userapi.TestARetryIsTakenThoughItsFollowersFillTheQueue`.

**Cost.** Retries can take the queue past its limit by as many jobs as wait for other tasks.
