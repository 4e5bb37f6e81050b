# 6051, 6052 and 6053: the page selected other tasks, and the report had other times and too little traffic

**Found by** a model tester of the page of 0.9.0. **Fixed.**

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 6051 | `ul18/* failed` listed `ul18/tnp_failed`, which had succeeded, and `UL18/upper`. | Each word could be a state, or a part of any text, in any case. | A state's name selects by state alone, and a pattern by `api.NameFits` on the name, as on the command line. Several of either are alternatives. |
| 6052 | The chart's own times gave another period. | The browser rewrote them in its zone, and the boxes take UTC. | That script is deleted, so every chart is in UTC and says so. The report states its period, and a time may end in ` UTC`. |
| 6053 | 58.5 MB were reported of 90 MB. | Traffic counted only if the grid had had work at the look before. That dropped the first look, and all that caches told of after the last job. | Traffic counts during work and for a lease after it, and is put down to the last look with work. A cache that restarts counts from zero, and one that is heard anew keeps its last count. |

**Tests.** `web.TestTheSearchBoxSelectsAsTheCommandLineDoes`, `web.TestTheReportShowsTheTimesThatItsBoxesTake` and `hours.TestTheTrafficOfAllWorkIsCountedThoughItIsHeardOfLate`.

**Costs.** To find a name that has `failed` in it, search for `*failed*`. Traffic of no job's counts if it comes within a lease of some work. What caches move during a failover is still not counted.
