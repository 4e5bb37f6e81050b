# `wait --timeout` exited 1 when no matchmaker answered

- **Found by:** an independent model tester of jobs with steps.
- **How it showed:** With the matchmakers down, a timeout under 30 s gave the exit code of a failed task.
- **Cause:** The timeout was recognised only after a status had been seen.
- **Fix:** It exits 75 whether or not the grid has answered.
- **Test:** `TestATimeoutIsNoFailureThoughTheGridNeverAnswered`
- **Cost:** None.
