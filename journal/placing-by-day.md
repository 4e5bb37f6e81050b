# Placing data by day

## The problem

A night is lost because slots and data are in different regions, while the links stand idle for the fourteen hours before it. An independent model tester gave a planner
each dataset's coming work within a factor of e, and the divisible night fell from 1.25 to 1.12 times its bound. That was an oracle, on caches with a fifth of their room free.
A real grid has only its log, and caches that are full.

All figures are mean finish over the bound for the third of three nights (`tessbench simulate --days 3`), at 1,000 slots, with the worst seed in brackets.

## What was built

The unit of the forecast is the file, by its id. A task's inputs count when it ends, and a dataset's when it is added or asked for. Dataset names were the first idea,
but listed jobs have none, and two versions of a dataset share files. Neighbouring ids are joined into lots of at least 24 files, so that a choice costs a pass over about 2,000 lots.
The scheduler's memory of all this is rebuilt from the log, outside the leader's loop, so a new leader forecasts as the old one did.

Two other designs were weighed and not built.

| Design | Why not |
|---|---|
| Phantom jobs in the window, so that the one plan stages for them | Every count of waiting work, and so hunger, homes, fair share and the horizon, would have to leave them out. |
| Ordinary transfers, of a low rank | A job counts what is on order as coming, so each withdrawal would move its home. These orders are unknown to jobs, and a job that wants the same file simply takes it over. |

## What failed

On `night --divisible 0.7`, seeds 1 to 16:

| Version | Finish |
|---|---|
| No copies by day | 1.145 (1.34) |
| Raise the sum of work times the logarithm of the cores that can reach it | **1.358** (1.69) |
| And a toll on the only copy, by the chance that it is read | 1.101 (1.28) |

The first version doubled the cores that the average job could reach, and made the night much longer. It had given up the only copies of the least popular 15% of the bytes.
They were 0.5% of the expected work, but a whole night of the links. **Work decides where second copies go, but bytes decide what must not be lost.**
The toll then seemed to gain little (1.283), because heat was wrongly counted by file and not by byte, which made the toll a thousand times too small.

## What each part gains

Each row changes one thing, on the same scenario with seeds 1 to 24. Differences under 0.02 are noise.

| Change | Finish | Kept |
|---|---|---|
| No copies by day | 1.144 | |
| All parts | 1.099 | |
| No toll on only copies | 1.169 | The toll |
| New datasets are not fetched | 1.132 | They are |
| Heat from the count of reads alone; from core-seconds alone | 1.091; 1.105 | The count, which needs less |
| No prices that steer copies to regions with little expected work | 1.102, and on `night` 1.154 against 1.165 | No prices |
| No preference for lots beside those that a region holds | 1.096 | None |
| Second copies rank with only copies | 1.108, with refetches of 5.2% against 1.8% | They go first |
| Lots of 12; of 48 files | 1.103; 1.098 | 24 |
| 95% of a cache is planned, not 85% | 1.100 | 85% |
| A copy must be worth four times what it displaces, not twice | 1.103 | Twice |

So **most of the gain comes from fetching new datasets**, although half of them are never read. The guess had been that copies of popular data would matter most,
but two nights of planning have already made most of those.

A grid that registers far more than it reads would lose its second copies to that rule. So a new file's chance is the share of recently added bytes that were read, and not a constant.

## On fresh seeds

Seeds 10001 to 10016, with one build with and without it. The bound credits what links could carry by day.

| Scenario | Without | With | Bytes on links over bytes read, for all three nights and the days between |
|---|---|---|---|
| `night --divisible 0.7` | 1.124 (1.31) | 1.081 (1.25) | 2.2%, 4.2% |
| `night` | 1.215 (1.43) | 1.165 (1.40) | 2.3%, 4.2% |
| `stampede --divisible 0.7` | 1.253 (1.33) | 1.259 (1.34) | 3.0%, 5.4% |
| `columns` | 1.119 (1.21) | 1.058 (1.09) | 15%, 30% |
| `heavy-night` | 1.940 (2.70) | 1.737 (2.03) | 13%, 22% |

The price is nearly twice the bytes on the links, in hours when they were idle. Small tasks waited no longer. The median medium task took 1.34 times its fair share against 1.26 on `night`, and 1.67 against 1.58 on `stampede`.
A stampede gains nothing, since its new region has no caches by day. On `small-caches`, seeds 1 to 8, the night fell from 2.29 to 2.18 while the worst region's refetches rose from 14% to 20%.

## What is left

- Whole files are copied, even where jobs read a fifth of each. Fetching only the popular columns of a new dataset should stretch a day's links, and was not tried.
- Files that are read only by tasks which never end, or whose tasks are removed within a quarter of an hour, are not counted.
- A task's outputs are left in their regions unless a user asks for them.
- No night of several days has been replayed on real processes. A test shows the copies on a running grid.

## The exact rules in release 0.7

A link that no job needs copies what is likely to be read: datasets that users have asked for, new datasets, and files that many tasks have read lately. It leaves out a file that had to be fetched for [the only task that has read it](full-size.md#the-third-night).
All three fade by half in twice `settings.half_life`, which makes two days. A new grid copies only what it is asked for, until half of that half-life has passed since its first task with inputs ended.
New datasets count for less where few of the recent ones have been read, and outputs stay in their regions unless they are asked for.

First copies come before second ones, which go where they add most cores. Such copies fill at most 85% of a region's caches, and must be worth twice what they push out.
An origin sends only what no region holds. The orders are withdrawn as soon as a job needs the link or the source. This entry has what this gains.

## A request that was forgotten

The test of `tess dataset warm` once waited two minutes in vain. Reading found three ways to lose a request, and which of them struck is not known.

- A request is weighed against the room of all caches. A leader that had heard from none weighed it at nothing, for good. The leader now waits for a cache before it reads the log.
- An order that did not move for one lease was shunned for six hours.
- A link that found its source busy for a moment rested until the next survey, a quarter of an hour later.

The last two share one remedy: after a request, surveys and shuns last a quarter of the time since it was made, and at least a lease. Without a request nothing changes.
