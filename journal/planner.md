# Planning the links

## The problem

At the baseline `warm-first` took 2.7 to 4.1 times the bound in virtual time, with 38 to 56% of bound slot time stalled
(medians of seeds 1 to 3). A region that ran out of warm work gave every slot a cold job, and they all waited on one link.

All figures here are finish time over the bound, from `tessbench simulate`, unless they say "real". Tuning used seeds 1 to 24,
and a table cell is the mean of 5 to 16 of them, with a standard error near 0.02. Seeds 101 to 105 were not tuned on.
The two planners share the machinery: bind only ready jobs, give each missing file the sum of its readers' gain per missing byte, and order the best.
They differ in what a job gains, and in which region should run it.

## The options

| Planner | A copy gains | A slot takes |
|---|---|---|
| Greedy value per byte (last in d8df584, as `--policy greedy`) | The job's work, over one plus the square of the regions that have it | Any ready job; within a user, those with fewest copies first |
| **Prices per region and link** | The job's work times the difference in price between its home and this region | Not what a cheaper region can run, or a hungry link is about to copy |
| A periodic flow or LP | Not built. A file's cost is shared by all its readers, so the problem is not a flow, and a solve over a million jobs would have to leave the leader's loop. The prices are an incremental stand-in for its duals. | |

Seeds 101 to 105 at d8df584, median (worst):

| | `night` | `stampede` | `reclaim-wave` | Bytes entering regions over bytes read, the same three |
|---|---|---|---|---|
| Greedy | 1.207 (1.277) | 1.403 (1.462) | 1.208 (1.339) | 1.98%, 1.94%, 2.25% |
| **Prices** | 1.193 (1.208) | 1.395 (1.440) | 1.192 (1.224) | 1.77%, 1.63%, 1.95% |

Real replays of `night` at 120 slots in 6 regions, one run each on a machine that was saturated about half the time, did not
favour prices: seeds 101 and 102 gave 1.63 and 1.39 for greedy (d8df584), and 1.86 and 1.43 for prices (625426d), with 2.9% and 3.1% against
2.9% and 2.7% of bytes read coming in. They came after greedy had been removed, and are too few and too disturbed to overturn the choice, but they do not confirm it.
The two were not compared on real processes at 1,000 slots.

Prices were kept for the better worst seeds and the fewer bytes. The medians are within the noise. I had expected prices to win
by far; nearly all the gain came from what both share, below.

## What mattered

The first version of both (2e1abb2) gave 1.41, 1.98 and 1.47 on the three scenarios.

| Change | Evidence |
|---|---|
| **Origins' egress is given out in turns.** | Twelve links drew on one origin at 0.42 of their rate each, the empty region's among them. My first budget counted each link at its measured rate, and so agreed with any sharing. With the cap counted, the new region's link went from 57% to 70% busy. |
| **Sparse readers are not let in where the file will be staged anyway.** | They had spread slivers of the hot dataset over eleven regions, at some 13 core-seconds a megabyte against 350 for staging. With this, and due jobs waiting their turn at the origin, `stampede` went from 1.84 to 1.65 and its link to 99%. |
| **Bytes that no region has go early**, except on links of regions that are running dry. | By value alone they came last, and the jobs that read most files are also the longest. Raising the bonus from 4 to 16 took `night` from 1.28 to 1.21. |
| Pilots drain for late wide jobs. | Without it 1.25 and 1.26 on `night` and `reclaim-wave`, against 1.22 and 1.21. It is one cause of the missed target for a free slot's wait. |
| Steady machines take jobs that cannot save first. | About a third of nights ended on such a job's second attempt. 1.207 to 1.184 on `night`. |
| Only the latest jobs go before fair share, and users who lag get more copies (9ebce6b). | Four users with equal demand differed by 1.64 times in the first half of the night, and now by 1.04. (The first figure counted committed work, the second computing.) It cost about 0.02. |

That last result did not last. After more tuning for the tail, which watched only finish times, equal users were 1.24 times apart on the
held-out seeds. The one with two-core jobs was first in line but rarely fitted, once pilots drained only for late jobs. A lagging user now overtakes critical jobs
and has pilots drain (873ff88): 1.03 to 1.07. On those seeds `reclaim-wave` went from 1.15 to 1.23 and `stampede` from 1.31 to 1.35, while `night` stayed at 1.16;
on the tuning seeds a like change cost 0.01 or less.

## What did not

- **Making jobs due as their deadline nears.** Completing jobs one by one scatters a dataset: `stampede` went from 1.51 to 1.66. A rule that made a job due for every user with nothing ready also cost, and went.
- **Ignoring fair share** to run the hardest jobs to move first: no better than with it (1.41 against 1.34 at the time).
- **Keeping short jobs for the end, or promoting an overloaded region's jobs:** under 0.01, and removed.
- **Tuning.** Two randomised searches, of about 680 and 640 runs, moved 26 and 20 weights up and down at once. Nearly every effect was under 1%.

## What held the first planner back

Means of seeds 1 to 6, with parts of the problem taken away:

| | `night` | `reclaim-wave` | `stampede` |
|---|---|---|---|
| As generated | 1.19 | 1.23 | 1.40 |
| Exact run times given | 1.16 | 1.18 | 1.32 |
| Origins four times as fast | 1.19 | 1.20 | 1.34 |
| Links and origins four times as fast | 1.15 | 1.13 | 1.15 |
| Both, and exact run times | 1.10 | 1.06 | 1.09 |

The bound counts the new region's 400 slots as busy from the moment they join. But a job reads about seven files, so the first is ready after 10 s
or more, and half the work has not been submitted yet, so early files unlock less than the link must supply. The region fills only after about a minute, though its link is 97% busy.
I have no proof that 1.25 is out of reach there. Giving every job the ability to save was worth 0.01 to 0.04.

## Feeding an empty region

[Borrowing from other regions](sources.md) and displacing jobs left `stampede` at 1.32. I had blamed the link. A map of the hot dataset over time showed
the planner's part: the new region held three short runs of files and some single ones after 40 s, and a job reads about ten neighbours. It chased the others' prices, which move with each file that they order.
Meanwhile the others ate the hot jobs, which they liked best too.

| Change (e584f05) | Evidence, on `stampede` unless said |
|---|---|
| A starving region counts all work alike | 90% of the work at 1.12 times the bound, from 1.14. Without it, in the final set: 1.295 against 1.279, worst 1.66 against 1.44 (20 seeds). |
| ...but only while slots, not links, hold the night up | Without this condition `small-caches` went from 2.14 to 2.59. |
| The densest jobs are earmarked for regions that need density | 1.257, 1.274 and 1.259 against 1.279, 1.277 and 1.279 without, in three trials of 12 to 20 seeds. A small gain, and the least certain. |
| No sparse reader enters a region before its link has been offered files | They took much of its first 8 s. 1.274 to 1.261 (12 seeds). |
| The longest jobs get their first copies first | `split-inputs` ended on long jobs whose data came last: 1.35 (8 seeds) to 1.28 (10). |
| Staging may fill 88% of the caches, not 80% | The one clear effect in three randomised searches, of 443 pairs of runs over some 35 weights: 3.5% on hard foreign workloads, from 79 to 93%. |

No gain: capping prices, a negative gain for first copies in overloaded regions, a bonus that falls with overload, a larger bonus at the busier origin, not waiting for a turn at an origin when a region could send something else.

**How much is left.** I tried to prove a floor with an LP: the most work that the new link's bytes can unlock by each moment, with files taken in fractions.
It gave 1.00 to 1.01 on three seeds, so it proves nothing; fractions hide the cost of starting a run. An oracle says more. Told which dataset is hot, it gave the new region the first 64 files in order,
and kept all others off them for 100 s. It reached 1.247 where the planner had 1.261 (12 seeds). The new region needs some ten files before most jobs can start, and half the work has yet to be submitted.
That costs about 0.1 over `night`. So a better choice of files is unlikely to gain much, but that is evidence and not proof.

## Small caches

Counting what crossed the links in `small-caches` gave about 850 MB of new data, 550 MB that had been evicted everywhere, and 1,060 to 1,740 MB of copies,
up to a quarter of which were evicted unread. Seeds 1 to 8:

| Change (1dc2cfd), each on top of the last | Finish | Bytes in |
|---|---|---|
| Before | 1.88 | 4.0% |
| Files of jobs that are ready nowhere outrank files that nobody waits for | 1.78 | 3.7% |
| Second copies pay a toll while the links hold the night up | 1.75 | 3.6% |
| Links then favour jobs that they have begun | 1.72 | 3.5% |

The new and the evicted data alone keep all links busy for 0.8 of the bound, before any job that straddles two regions is completed.

## On seeds that nothing was tuned on

Geometric means of seeds 301 to 305, and the worst, for the planner that staged from origins only (0fdb869) and for 19f578b. The latter also displaces jobs, which accounts for part of the gain.

| | `night` | `stampede` | `small-caches` | `split-inputs` | `cold-work` | 40 fresh [foreign](sources.md) workloads |
|---|---|---|---|---|---|---|
| 0fdb869 | 1.27 (1.36) | 1.40 (1.63) | 2.48 (2.82) | 1.45 (1.49) | 1.45 (1.59) | 1.20 (2.11) |
| 19f578b | 1.20 (1.31) | 1.28 (1.33) | 1.76 (2.00) | 1.27 (1.30) | 1.21 (1.26) | 1.11 (1.30) |

`stampede` had averaged 1.25 to 1.27 on the tuning seeds. The foreign workloads are of my own making, and other draws from the same generator were used in tuning.

**Full size gained little.** `night` 301 went from 1.67 to 1.56. At a tenth of that size (`stampede` 1), three regions stayed at up to twice the others' level all night, while their own links
often waited for a turn at an origin. I suspect that first copies go to regions that are already overloaded, since those get the whole bonus. A bonus that falls with overload changed nothing at 1,000 slots, and I did not measure it at full size.
That is the next thing to try.

## The last three hours of the full `stampede`

Seed 301 at dae6f1b, with scratch dumps of every attempt of the jobs that end after 1.2 times the bound (9.9 h). Times are over the bound.
The queue is empty from 1.10, so the tail is all running jobs. They are long, and they began late because their data was in one overloaded region.
At 0.80 regions r1 and r11 had 4.8 and 3.0 h of their own work left, and the new region 1.0 h.

| Of the last 500 jobs | What happened | The last ends at |
|---|---|---|
| 213 of task 16407: 16,607 jobs of about 1.7 h that cannot save | Those sampled were ready only in r11, and kept to its 6,322 steady cores of 17,100, which is 4.5 h of work. They entered the window at 0.56, and `cautionRuns` held them for twice their length. From 0.90 they took reclaimable slots; 208 were reclaimed and started over. The last, of 3.44 h, was lost 4 minutes from its end. | 1.60 |
| 230 of task 20301, and 52 of tasks 31 and 32, which save | Those sampled were ready only in r1. At 0.80 r1 had all 78 sampled jobs of 20301 last in line, yielded to regions that had not copied their data. Half of the 230 started after 1.03, and the longest takes 3.75 h, or 0.38 of the bound. | 1.41 |

The planner expected 1.0 h of both large tasks until their first jobs ended. Seed 301 does not show this at `--scale` 10 or 20 (1.28 and 1.23), where the tasks are other draws.

One full-size run each, all on the seed that was studied. None is in the code, which was frozen.

| Trial | Finish |
|---|---|
| As it is | 1.600 |
| Task 16407 can save, to test the cause | 1.404 |
| A job that keeps to steady machines is copied by the price of those alone | 1.539 |
| No `cautionRuns` wait | 1.494 |
| The window holds every job | 1.462 |
| No `cautionRuns` wait, and `pressureRisk` 0.7 instead of 1.5 | 1.417 |

The last trial leaves 3 restarted jobs of task 16407 among the last 500, and the night ends on task 20301. The three before it still end on a restarted job, so their gains are partly
luck in which job is reclaimed. No trial removes the overload of r1.

## A mistake in measuring

`simulate` ignored `SIGTERM` until 625426d. Five full-size runs that I believed ended filled the machine's memory (they grew to 20 GB and more, probably through tracing of mine that kept every job; without it a run stays under 6 GB), and replays made meanwhile were thrown away.

At 1,000 slots (seeds 301 to 305, median and worst) that trial gave 1.17 (1.20) on `night`, 1.25 (1.34) on `stampede` and 1.13 (1.19) on `reclaim-wave`, against 1.17 (1.31), 1.29 (1.33) and 1.13 (1.19).
It is not ready: `TestALongJobThatCannotSaveKeepsOffReclaimableMachines` fails, and `warm-first` and `blind` have no caution but that wait, so they must keep it.
It has not run on real processes. Not yielding long jobs (`pressureNoYield` 0.4) is untested; I stopped those runs for lack of time.
