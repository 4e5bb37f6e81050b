# One old task with skipped jobs stopped every timer

**Found by** reading the callers of `View.Job` after old tasks' records had moved to the stores. It was never released.

**Cause.** Whether a task with failed jobs is done depends on how many steps they had, which was read from their plans. The chores that expire tasks and time holds have no way to the stores, so they failed for good once such a task was archived.
On a real grid nothing expired any more, and `max_wait` failed no job. A sweep asks the same as it is applied, so a task that was archived between the leader's look and the sweep would have stopped every matchmaker at that entry.

**Fix.** A task's status needs no volume. A volume's entry in the state notes its jobs' steps, in runs, unless they have all committed. A history that says that its job skipped too many stays in the state.

**Tests.** `TestWhatFailedJobsLeaveOutIsKnownWithoutTheirVolume`. The property test of archiving now reads every status with no library, and found it in its first case.

**Cost.** A few bytes for each volume of a task with failures or cancellations, or about three for each job if every job has another number of steps than the last.
