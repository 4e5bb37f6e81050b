# Stragglers

At full size 99% of `heavy-night` was done at 1.43 times the bound, and its last job at 2.6 to 3.5. The guess was long jobs on machines of a third the speed. All figures are from virtual time, as the mean finish over the bound with the worst in brackets.

## The trace

Release 0.6's planner, `--full-size --scale 8`. When the last attempt of each kind ended:

| Seed | Needs a GPU | Mostly waited for its inputs | On a machine under 0.65 | Other long ones |
|---|---|---|---|---|
| 1 | 1.55 | 1.56 | 1.36 | **1.75** |
| 2 | **1.84** | 1.72 | 1.75 | 1.71 |
| 3 | **2.46** | 1.31 | 1.33 | 1.36 |
| 4 | 1.38 | 1.63 | 1.33 | **1.79** |

**So the guess was wrong for that planner at that size:** no night ended on a slow machine. Four jobs shared one GPU, and streaming jobs sat all night behind a small region's link.
It became right once GPUs were counted and columns staged. Then the six nights below ended at 1.75 on average, as did their last attempts on slow machines. To work on this before then, links were made 20 times as fast and GPUs, caches' rates and sites' links were taken out:
at 4,000 slots that night took 1.255 (1.43) of the unchanged bound, and 0.982 (1.01) with the first version of these remedies, on seeds 1 to 6.

## What it gains

Seeds from 13001, on which nothing was tuned.

| | Seeds | Without | With | Races, won by the racer | Moves |
|---|---|---|---|---|---|
| `heavy-night --full-size --scale 8` | 6 | 1.747 (2.00) | **1.305 (1.38)** | 176, 21 | 37 |
| `heavy-night` | 16 | 1.523 (1.99) | 1.473 (1.88) | 6, 2 | 2 |
| `night` | 16 | 1.281 (1.39) | 1.272 (1.42) | 0 | 0 |
| `night --divisible 0.7` | 16 | 1.191 (1.41) | 1.189 (1.50) | 0 | 0 |
| `stampede --divisible 0.7` | 16 | 1.261 (1.39) | 1.246 (1.31) | 0 | 0 |

Only the first row is beyond the noise. The last three have equal machines, and show that noise in the learned speeds does no harm. A night of 500,000 slots was not run.

At 8,000 slots losers took 0.16% of slot time, and 69 racers gave way to other work. Small tasks' waits, the worst user's turnaround and the planner's time did not get worse by more than 1%.
At 1,000 slots small tasks' worst extra wait was 28.5 s against 25.7 on these seeds, and 31.0 against 31.6 on seeds 1 to 36.

Each remedy alone, with learned speeds, on the six nights of 8,000 slots. Each leaves a bad night that the others mend.

| None | Placing late jobs by speed | Moving | Racing | All |
|---|---|---|---|---|
| 1.747 (2.00) | 1.591 (2.02) | 1.498 (1.88) | 1.522 (2.20) | 1.305 (1.38) |

## What was learned on the way

| Step | Result |
|---|---|
| Speeds from finished jobs alone | The longest jobs start first and together, so a small slow machine may finish nothing for 15 hours. Comparing running jobs by their steps or streamed bytes took the eased night at 2,000 slots from 1.007 to 0.990 on 12 seeds. |
| Holding a mere overrun against the machine of a job that can move | 0.990 to 0.984, which is unproven. It is kept since a move costs next to nothing, and a job that copies its inputs shows no progress. |
| Overdue as three deviations over the task's mean | On a running grid almost nothing was raced. Three hung jobs of twelve raised the mean and the spread until none looked late. The model has no jobs that hang, so it never showed this. The median and the lower half's spread are not moved by them. |
| Racers only where the inputs are | On a running grid, a hung job with a 30 kB input was never raced, since its region had one host. A racer may now fetch over a link that is idle. |
| Racing only jobs with no save ahead | 1.454 (2.22) on 36 seeds at 1,000 slots, against 1.421 (1.70) with savers raced too. [How that stays safe](racing-in-the-log.md). |
| Refusing slow machines by a job's worst length, not its expected one | 1.426 against 1.421. Not kept. |

A benchmark on each pilot would show a slow machine at once, but not one that sickens later or is slow only for some programs. The scenarios forbid telling speeds, so it was not tried.

## What is left

At 8,000 slots the night now ends on long jobs on sound machines, at 1.29, while the last on a slow one ends at 1.20. In the smaller nights that were read, such jobs had started late, or had waited for caches for hours. No second attempt helps those.
Seven races in eight are lost or given up. That is cheap on lent machines, and less so on rented ones.
