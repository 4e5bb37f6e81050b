# Late regions, and what medium tasks wait for

Figures are simulated at 1,000 slots, and give the mean finish over the bound, with the worst seed in brackets. A change is the mean over pairs of nights, with its standard error. Trials used seeds 1 to 178.

## Where the time went

| Seeds 1 to 18, before | `night` | With `--divisible 0.7` | `reclaim-wave` | `stampede --divisible 0.7` |
|---|---|---|---|---|
| Finish | 1.312 | 1.220 | 1.290 | 1.264 |
| Slots idle before the bound, with no ready job | 0.048 | 0.026 | 0.073 | 0.093 |
| Idle beside jobs that did not fit | 0.008 | 0.009 | 0.010 | 0.007 |
| Starting attempts; redoing work | 0.007; 0.004 | 0.013; 0.006 | 0.006; 0.001 | 0.026; 0.003 |
| 90% of the work was done at | 1.03 | 1.01 | 1.08 | 1.11 |

So most of the loss came after the bound, while a few small regions worked on and the rest idled. The last job had usually been ready since it was submitted, and could save in 63 of those 72 nights.
The bound that counts copies between regions was 1.00 on the four nights where it was computed.

Every binding of the region that finished last was then classed, on 12 seeds of `night`:

| Its time went to jobs that | Share |
|---|---|
| Were ready nowhere else, all night | 39% |
| Were ready in an early region when they started | 11% |
| Had their inputs copied to an early region later anyway | 15% |
| Read files that it had itself fetched that night | 13% |
| Were ready in another late region; or read sparsely, and so are cheap to move | 10%; 10% |

The plan knew better, but nearly every job had a claim that overrode it: it was long, its task was short, or its user was favoured. Length is judged against the average region's time, so from about 0.8 of the bound every job counted as long.

## What was kept

| Change | Gain alone |
|---|---|
| A job that is ready in a far earlier region is left to it, whatever its claim | `night` -0.024 ± 0.008, on 12 seeds |
| A late region puts off the jobs that are cheapest to move | `night` -0.061 ± 0.017, on the same, in its first form |
| A second copy counts less where another willing region has got further | -0.015 ± 0.005, in the first factorial trial |
| A job must be 0.7 firmer than the average to keep its turn | -0.007 ± 0.005, in the same |
| A long job that cannot be cut, and is ready nowhere, adds to every link's gain | `stampede` -0.034 ± 0.012 and `cold-work` -0.021 ± 0.010, on 24 seeds |

The second row had several forms. These are on 18 seeds of `night`, with the first row:

| A late region | Finish | Medium tasks over fair share, at p90 |
|---|---|---|
| Is like any other, without the first row too | 1.312 | 2.99 |
| Orders all jobs by the cost of moving them | 1.253 | 3.56 |
| ...and by their length against its own finish | 1.226 | 3.65 |
| ...but favoured users keep their turn | 1.287 | 3.00 |
| ...or only light and lagging ones do | 1.265 | 2.93 |
| ...or they get a bonus instead | 1.230 | 3.14 |
| **Puts off what is below its average by that score, and orders the rest as before** | 1.249 | 3.08 |

The last two are within the noise, and their last 16 jobs end at the same time. The last was chosen because jobs that are alike keep fair share and their sandboxes. On `equal-users` the four users stay 1.08 apart, against 1.09.
Exempting lagging users had looked harmless. But beside the heaviest user, the next heaviest always lag.

## On fresh seeds

Seeds 18101 to 18116, run once. Each cell has `c25c5c1c`, and then `22ab6833`, which also has other work on the scheduler's speed and on copying by day.

| | Finish | Small tasks' extra wait at p99, s | Medium tasks over fair share: median | At p90 | Link bytes over bytes read, % |
|---|---|---|---|---|---|
| `night --divisible 0.7` | 1.235 (1.46), 1.185 (1.37) | 10.4, 10.5 | 1.32, 1.37 | 4.4, 5.1 | 2.43, 2.25 |
| `night` | 1.315 (1.58), 1.253 (1.51) | 5.8, 6.2 | 1.14, 1.23 | 2.9, 3.0 | 2.56, 2.35 |
| `stampede --divisible 0.7` | 1.268 (1.40), 1.221 (1.38) | 11.4, 10.9 | 1.58, 1.59 | 6.5, 8.0 | 2.55, 2.47 |
| `reclaim-wave` | 1.288 (1.57), 1.252 (1.44) | 6.9, 6.9 | 1.18, 1.23 | 3.0, 3.1 | 2.59, 2.47 |
| `heavy-night` | 1.355 (1.56), 1.333 (1.49) | 26.8, 26.5 | 3.91, 4.01 | 20.6, 20.6 | 13.4, 13.3 |
| Third night with factories: `night --divisible 0.7` | 1.124 (1.38), 1.113 (1.22) | 10.3, 10.2 | 1.40, 1.43 | 4.4, 4.2 | 3.89, 3.84 |
| The same, `night` | 1.164 (1.39), 1.154 (1.28) | 4.6, 4.1 | 1.29, 1.33 | 3.0, 3.1 | 3.94, 3.90 |
| The same, `stampede --divisible 0.7` | 1.135 (1.26), 1.119 (1.20) | 10.6, 10.3 | 1.45, 1.46 | 4.4, 5.1 | 4.98, 4.96 |

**Medium tasks pay for the shorter night.** Their median rose in every row, by 0.01 to 0.09, which is more than the trial seeds had shown. Large tasks' moved by -0.07 to +0.02.
The weight `Claim` sets that trade. None of this was replayed on real processes, or run at full size.

## What did not help

Two factorial trials, of 169 and 201 pairs of nights over the four scenarios, drew 20 and 17 switches at random, [as before](planner-trials.md#the-method). Their standard error was 0.005.

| Tried | Result |
|---|---|
| A late region's link fetches nothing | +0.23 on 12 seeds, probably since cold jobs that were nearest to it were left to it |
| Expecting future work in proportion to cache space, so that small regions are relieved early | +0.005 ± 0.009 |
| Streaming sparse readers before slots idle; the gain of a copy falls with the number of copies | 0 to +0.006 |
| Confined jobs count their steady queue as length; wide jobs count as longer; a longer `Tail` | -0.004 to +0.007 |
| `Finishing` of 7 or 0; `LinkShare` of 0.8 or 0.22 | +0.019, +0.004; +0.010, -0.004 |
| `Hunger`, `Stiffness`, `Critical`, `Late`, `Misses`, `Shortest` | Within the noise |
| Putting off interrupted jobs that are ready nowhere else | -0.012 and -0.006. Not kept: a reclaimed job would wait hours on a save that is not durable. |
| `Long` of 1.5 in place of 3 | +0.012. The trials of the last kept rule used 4.5, which was never tried alone, so 3 stays. |
| Preempting sooner (`Preempt` 0.85) | -0.009. Not kept: small tasks waited 0.3 s longer, and at 0.9 `night` made 8% more bindings. |

## Medium tasks on the heavy night

The median one takes 3.4 times what fluid fair share would give it, on seeds 1 to 6. That ideal shares out slots and has no reading. But medium tasks have a third of the compute and **71% of the bytes read**, and the caches are full most of the night.

| The slow ones' time, by their worst-placed job | Share |
|---|---|
| Held back from full or jammed caches | 27% |
| Waiting for cold inputs | 21% |
| Running, and waiting for a cache | 19% |
| Waiting for a slot | 18% |
| Computing | 12% |

| What is reachable | Median |
|---|---|
| The same ideal, if it also shared out the caches' rate, all pooled, and the links | 1.79 |
| tess, with caches and sites 20 times as fast (4 seeds) | 1.74 |
| ...and links too | 1.56 |

So **fair sharing itself misses the aim of 1.4**. Against that fuller ideal, task by task, tess takes 1.62.

I expected a curve of fairness against the night's length, and found none. Each rule moved the wait to the next cause, or to other medium tasks.

| On the same six seeds | Median | Finish |
|---|---|---|
| As it is | 3.35 to 3.42 | 1.31 to 1.33 |
| No job gives way to one that reads less | 3.50 | 1.34 |
| Cold inputs of small tasks first | 3.42 | 1.47 |
| Twice as large a short task, ten times the allowance, and no giving way | 3.54 | 1.38 |
| Tasks sized by the larger of compute and reading, smallest first | 3.39 | 1.34 |
| ...and nearly all users count as light | 3.38 | 1.38 |
| Favoured users' short tasks pass jams; and their inputs are due at once | 3.51; 3.48 | 1.36; 1.36 |
| Short tasks cut into pieces a third as long | 3.46 | 1.33 |

Nothing was changed. What was not tried is an order of service in the caches themselves, which now share their rate equally among readers.

With only the links 20 times as fast, that night got *longer*, 1.41 against 1.31 on four seeds. The links then carried more than jobs read, and loans take the lenders' rate.
