# One large output holds all its user's later jobs, now across restarts too

**Found by** an independent model tester of the stores' fixes. **Open.** This is its report.

Rank 3, HANG.

Trigger: a user stores one output of 36 MB, and 18 MB of room is left (one store is empty). Their `echo` is held. The same bytes as 36 outputs hold nothing.

Cause: internal/control/ration/ration.go:60 allows no job if the user's last outputs' size does not fit, whatever the task. Only a commit lowers that size, and none can happen. queue/storers.go:57 now restores it at each start. To try: allow one job of a task that has no output yet while left > 0.

Runs: 2 of 2; 0.7.0 and the control pass.
