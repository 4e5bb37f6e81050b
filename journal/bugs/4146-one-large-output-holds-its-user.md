# One large output held all its user's later jobs

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** A user stored one output of 36 MB, which left 18 MB of room. Their `echo` was held, even after a restart.

**Cause.** The ration allowed no job if the size of the user's last outputs did not fit, whatever the task. Only a commit could lower that size.

**Fix.** Such a user may run one job at a time, if they have at least 1 MiB left and none of their tasks with jobs to run has outputs that would not fit. Allowing one job in every case was rejected: a task of large outputs would take that turn, and wait at its upload.

**Test.** `TestOneLargeOutputHoldsOnlyTasksOfItsLike`, `TestAnOpenTaskOfLargeOutputsGetsNoTrialJob`.

**Cost.** Each sweep goes through the open tasks (not measured). The trial job may hold one slot until there is room. While a task of such outputs has jobs waiting, its user's other tasks wait too, unless it is held or cancelled.
