# Three factorial trials of the planner

Figures are finish time over the bound in virtual time. Tuning used seeds below 150 and from 100,000. Seeds from 9,001 and hunt nights from 10,001 were kept for reporting;
seeds 9,001 to 9,025 were run once before the last change, and their slow `stampede` and `ordeal` led to it. [The manual](figures-0.7.md#in-virtual-time) has the results.

## The problem

[The rewritten planner](planner-rewrite.md) took 1.30 to 1.34 on a full-size `night --divisible 0.7`, against an aim of 1.15, and it was slower than the release on four scenarios.
Timing 90% and 99% of the work apart from the finish split the loss in two. At 3,000 slots, over 22 seeds, 99% was done at 1.10 and the last job at 1.23.
At full size, 99.99% was done at 1.08 on a night that ended at 1.17. So regions that run dry cost some, and a few dozen jobs cost more.

## What traces showed

Each was found by printing the last jobs' histories, the plan's prices, or every order with its value.

| Finding | Evidence | Remedy |
|---|---|---|
| The plan's prices lagged by several jobs' time. | A region's demand stayed at -138 after its finish had fallen to the average. The step was 1/(1 + stiffness), so a stiff plan was a slow one, and the stiffness had been tuned down to 10. | A step for each price that grows while it moves one way. The stiffness is now 80. |
| Tolls ran to their limit when unavoidable bytes filled the links. | 1,000 times their usual size in all regions, so they no longer told regions apart. | The toll is a power of the link's load, not an integral of its excess. Work is shared out in logarithms, with no clipping. |
| A wide job could wait all night. | A two-core task whose data was there at 0.23 started at 0.85. The wait was counted for the class over the whole grid, and any start anywhere reset it. | It is counted for each lane, which is in one region. |
| Links ordered files worth 0.01 beside files worth 200. | A list's floor was set by files that had since been ordered, and kept the next best out. | The floor falls with the head of the list. |
| `cold-work` is bound by an origin, not by the links. | Second copies came from the origin that held the first ones. | An origin with a cap is the last choice. |
| In a stampede the longest jobs got their data last. | 16 of 16 `ordeal` nights ended on a job of a third of the night whose files landed at about 1.0. The plan meant them for the large region's link, so their gain elsewhere was nearly 0, and factors of 30 on it changed nothing. | `Impatience` adds a gain. |

## The method

One night's finish moves by 0.045 with any change, so a single comparison of 22 seeds resolves only 0.02, and a dozen of them looked flat. In each trial, 23 to 36 switches or weights were instead drawn at
random together. Each night ran with that draw and with its opposite, and the differences were fitted by least squares. A figure is therefore that factor's own effect, averaged over the others.

| Trial | Code | Pairs, without the hunt's | Sizes | Standard error: all; one scenario |
|---|---|---|---|---|
| 1 | `0299b34` | 3,691 | 1,000 to 6,000 slots | 0.001; 0.002 to 0.003 |
| 2 | `358001c` has its switches | 4,551 | 1,000 to 10,000 | 0.001; 0.002 to 0.004 |
| 3 | `358001c` | 269; 2,784 | 40,000 with real times; 1,000 | 0.003; 0.004 to 0.015 |

Effects are changes in the logarithm of the finish, in thousandths, over all scenarios unless one is named. "Medium" is medium tasks' turnaround over fair share's.

| Kept | Effect |
|---|---|
| Long jobs' inputs are worth more, also where the job is ready somewhere | -6; `night` 0.7 at 10,000 slots -15. Four times as much cost +16. |
| An origin with a cap comes last | -5; `cold-work` -22 |
| A wide job's wait is counted in its lane | -5; `night` 0.7 -8 |
| The falling floor | -3; at 10,000 slots -13 |
| A job in steps gives its slot to a long job | -2; `night` 0.7 -5 to -9; 0.05 to 0.17 more bindings a job |
| Four jobs of a new task run early | 0; undivided `night` -6 at 4,000 slots and -23 at 40,000 |
| A large task's longest jobs are further above its mean | `night` 0.7 -11 at 40,000 slots, but +7 at 1,000 and medium +0.14. So it starts only above 236 jobs; that form was not tried by itself. |
| Within a user, the dearest to move first, with no cap | -3; `night` 1 -8 |
| All users' short tasks are cut in thirds | +2; medium -0.16; 0.23 more bindings a job |
| A job that cannot save waits up to its whole length for a steady machine, not 0.7 | -3; `night` 0.7 -6 |
| The wait for data of little value is 16 jobs' time, not 8 (tried as 20) | `cold-work` -13; hunt -8 |
| Stiffness 80 against 30 | -6. In trial 1, 120 cost `stampede` +23. |
| `Impatience` (21 seeds each, not factorial) | `stampede` 0.7 -60; `ordeal` -10 to -50; others 0 |

The new solver of the plan was not timed by itself: with the weights unchanged, night-to-night noise hid it.

| Deleted | Effect |
|---|---|
| Learning a task's length from its running jobs, as censored samples | +1; -5 ± 3 on the largest nights. The bias is real: the first of 10,000 jobs to finish takes half of their mean. Its first version fed its own variance, and some nights never ended. |
| Learning it from the pace of steps | 0 |
| A region claims the jobs that it has begun, so that no other races it | +1, though races waste a third of the links late in `cold-work` |
| Ordering all of a job's files at once | +12, and small tasks wait twice as long |
| Second copies never come from an origin that is behind | -7, but 0 once capped origins come last |
| Jobs that cannot be cut go first, in three forms | +1, +3, +9 |
| Copying toward regions with few such jobs, or with steady machines to spare | +19; +3 |
| Counting the running jobs in the wait for a steady machine | +3 |
| Streaming by value before slots are idle; pieces of sparse readers go anywhere | -2; 0 |
| Longer lists of candidates; urgency for width; wide room always to wide jobs | 0; +2; -2 |
| A job is due once it is late | `stampede` -0.03, `cold-work` +0.10 |

## A trade-off: fair share

Ordering the bulk of the jobs by the plan alone, across users, gave -7, `night` 0.7 -8 to -14, and medium -0.10. It is weight `B` in `0299b34`. It was not kept: it is shortest task first, a user's share would
hold only roughly, and a slot could not stay with its user's sandbox.

## Steering, and placing data by day

Both were tried in the model only, at 3,000 slots with 0.7 divisible, on 22 seeds. Errors are about 0.015.

| | `night` | `stampede` |
|---|---|---|
| Neither | 1.177 | 1.255 |
| Cloud machines that come back join the region that the plan says will finish last | 1.112 | 1.186 |
| New ones do too | 1.112 | 1.123 |
| Each link copies popular datasets for 14 hours beforehand, knowing the night's work | 1.097 | 1.247 |
| The same, with each dataset's popularity wrong by a factor of e | 1.111 | 1.246 |
| The same for 5 hours | 1.146 | 1.249 |

Each gains more than any change to the planner did, and neither is built. Steering needs one budget that a cloud will fill in any region, which factories do not have. Placing needs a day before the night,
which no scenario has, so it could not be checked on real processes. Placing is the one to build first: it needs nothing from sites, and a poor forecast keeps most of the gain.

A plan with time in it was not built either. The plan is already worked out again 40 times in a job's time, and the three attempts to give it deadlines (due jobs, and the two kinds of copying above) all lost.

## Wrong guesses

- That a full-size night is held up by its links. With the wide jobs and the floor mended, it is the tail.
- That races between regions were why `cold-work` is slow. Ending them changed nothing. Its cause is only partly known: favouring cold data more leaves slots idle early, and favouring it less leaves long jobs for last.
- That more weight on first copies must help a stampede. It was multiplying zero.

## What is left

- **Undivided nights** end on jobs of up to three eighths of the night, which cannot start before their data lands or their task is submitted, at up to 0.52.
- **`stampede`:** the new region's link delivers the cold dataset no faster than the night passes, and until the later tasks arrive there is work on it for only 60% of its slots. The other regions run some of that work first, which the release's earmarks seem to have prevented: on one traced night its large region stayed full until 0.96, and this planner's until 0.6.
- **`split-inputs`:** the planner moves 1.8 nights of the links' bytes to complete its jobs. The bound counts none of them, and the least that would do is not known.
- **Medium tasks:** fair share's ideal runs all of a task's steps at once, in 3 to 5 s, on any slots. The task can use only the one or two regions that hold its data.
