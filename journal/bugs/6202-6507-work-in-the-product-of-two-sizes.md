# 6202, 6205, 6507 and 6508: commands took time in the product of two sizes

**Found by** two independent model testers, one reading the design and one working at the manual's limits. **Fixed.**

**How it showed.** After 300 single retries, one `tess retry --memory` of a task of 10 million stopped the grid for 45 s (6507, 6205).
When a task of 2 million failed, 20 waiting merges with `--skip-failed 1%` held up another user for 12 to 39 s (6202, 6508).

**Cause.** Both were in applying a command, for which everybody waits. A retry looked up every job of its span in every earlier retry, twice. Each merge read the plan of every job of its source, to take a percentage.

**Fix.** A retry goes through the jobs that each open task of the chain has, so a retry of one job costs one page. The leader logs a task's total of steps with the task (`Info.steps`), and all merges in one command or listing share one count of the failed jobs' steps.
A task that 0.9 planned has no total, and is counted once for all its merges. No command's result has changed.

| Applying a retry of a million jobs, on a busy machine | After no single retries | 30 | 300 |
|---|---|---|---|
| Before | 0.36 s | 1.0 s | 8.9 s |
| After | 0.06 s | 0.05 s | 0.06 s |

The machine was busier for the first row, so only the growth is sure. In the testers' cases the other user now waited 1.2 s and 0.1 s.

**What was not built.** A sweep could carry the leader's verdict on each waiting task, and read nothing. But a retry may land between the verdict and the command, and its merge would then fail just after it was freed.

**What is left.** A command still reads the plans of a source's failed jobs once, if there are no more of them than the merge allows. Planning a retry, which only its caller waits for, still asks every earlier retry about each job.

**Tests.** `TestMergesOfAFailedTaskShareOneLookAtItsJobs` (630 scans before, against 63 for two merges), `TestAMergeTakesItsSourcesStepsFromTheLog` and `BenchmarkRetryAfterOthers`.
`TestARetryLooksAtOnePageForEachSingleRetryBeforeIt` counts the states that a retry reads. With the old walk put back, those were 268,800 for 12,800 jobs.

**Cost.** Steps are counted at every submission. The total is logged only once every matchmaker is past 0.9.
