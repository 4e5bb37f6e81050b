# One user's many small tasks starved every other user

**Found by** an independent model tester of the core.

**How it showed.** A user submitted 50 tasks of 20 jobs with no estimate. They took all 16 slots, and another user, who had had nothing, still waited after 150 of them had run.

**Cause.** Small and short tasks go first out of an allowance, which was charged only with each job's forecast. That was 10 ms, learned from somebody's `echo`.

**Fix.** What such a job runs beyond four times its forecast is charged too, as it runs. Once that passes the allowance, the user's waiting jobs take their turn by fair share. The other user now starts after 12 s.

**Test.** `TestSmallTasksThatOutlastTheirForecastsStopGoingFirst`.

**Cost.** After a badly forecast task, its user's next small ones do not go first for a while. The debt is at most twice the allowance. The table of simulated nights is unchanged.
