# A retry that crossed a chained task's start ran its jobs twice

- **Found by:** an independent model tester of the command line, and another of histories under load.
- **How it showed:** `hold` and `retry --send` of a task that was just starting gave "7 of 7 committed" for 4 jobs, and `get` fetched the old code's
  results.
- **Cause:** The retry was planned while one job stood for the task. The start was logged first, so the retry cancelled only the real job 0, and then
  split into all the jobs again.
- **Fix:** The leader holds a lock on the task from before a retry's snapshot until its seal is settled, under one leadership, and takes it for the
  seal of a start. No logged command changed, so it works as soon as the leader is upgraded. Of a job that has two results, the client now gives the
  last, as merges do.
- **Test:** `TestARetryThatCrossesAStartLeavesEachJobInOnePlace`
- **Cost:** A start that waits over a second for the lock is tried again 5 s later. Retries and merges of one task are logged in turn.
