# Giving each known issue a test

About 55 rows of the list had no test. Each was fixed, given a test that is expected to fail, or found to be no fault.

| Outcome | Rows |
|---|---|
| Fixed | 5580, and 5093 in part. `tess why` names software that is being unpacked (5582), a pool's held slots (5509) and pilots that are too old (5530). Two patterns may fit one task (5510). |
| Given a test | 5093, 5203, 5268, 5274, 5283, 5320, 5402, 5423, 5461, 5463, 5465, 5533 |
| A limit or a figure, now in the manual | 5120, 5121, 5182, 5243, 5400, 5420 to 5422, 5424, 5460, 5464, 5480 to 5484, 5528, 5529, 5531, 5542 |
| A figure about an unreleased build, which [stays in the journal](../where-the-time-goes.md#the-scoreboard-after-the-work-on-links-and-last-jobs) | 5341 |
| Seen once or twice and not again, so part of 3525 | 5277, 5381, 5581 |

5480 said that a skim of a sample with no entry fails with "no output". That had been read from the code. When run, it is refused as any such map is.

Three have no plain fix. A barred address cannot stop datagrams without taking UDP from jobs that have it today (5533). Nothing can know of a token's copy on a machine that is off (5528).
A new leader cannot know of a factory before its next cycle, since offers are not logged (5461).

## Costs that are part of a design

These are not faults. Those that a user or an operator can meet are among the manual's limits too: 5242, 5360 and 5563.

| Row | What it costs |
|---|---|
| 5242 | Rot in a cache's copy of a save of over 1 MiB is healed within an hour, and not at the next save. There is a second copy meanwhile. |
| 5360 | When a thin region loses a cache, its running jobs fetch their inputs again over its link, and the planner stages none elsewhere for a racer. One third night of 12 ended at 1.69 of its bound for that. |
| 5362 | What idle links place by day can differ much between like runs. In one simulated night of 24, origins then sent 22% more. It was not traced. |
| 5563 | The [tracer's pin](../waking-cores.md) lets `taskset -p` from outside show a thread on one core for 20 ms, and may undo a change to that very core. |
| 5564 | A calm server on one core took 1 s to widen when 64 goroutines began to compute at once. The worst on a real matchmaker was 0.21 s. |
