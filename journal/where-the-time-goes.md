# Where the time goes

`tessbench simulate --table`, `replay` and `check` print these tables by one piece of code, `internal/bench/spent`. The model counts every slot 200 times in each bound. A replay uses what programs
report, senders' logs and the grid's records. A pilot has finished when its last program ends, and those that had left by the end do not count. Uploads hold no slot, so sending overlaps the other uses.
The model has no disks. The limit is [the bound](bounds.md), which no scheduler can beat even if it knows the future.

## The full size, in the model

Only the model reaches 500,000 slots. This is `simulate real-night --full-size --seeds 77001 --table`, with the planner of `778eda0c` and with origins' trees made by day, which that product did not do. It took an hour.
Without those trees the night does not finish in any useful time. We stopped that run at 1.62, when 592,000 jobs were left and 1% of the slots were computing. At its rate it needed about five bounds more.

4920351 jobs on 500000 slots took 66680 s, which stands for 18.5 h: **2.30 times the limit** of 29054 s.
The limit is the longest of these: cold bytes over the links 1.00, work over the cores 0.84, the last long job 0.71, bytes out of the caches 0.65, bytes over the sites' links 0.65, work over the GPUs 0.55, cold bytes out of the origins 0.39.
Times without a unit are over the limit.

| Phase | Machines | Half had finished | 90% | The last | Long tail | Half of it was done | 90% of it |
|---|---|---|---|---|---|---|---|
| Cold data over the links (regions) | 20 | 1.14 | 1.60 | 2.12 | 0.52 | 0.60 | 1.03 |
| Computing (pilots) | 15677 | 1.05 | 1.17 | 2.30 | 1.13 | 0.62 | 0.98 |
| Uploads (pilots) | 15677 | 1.01 | 1.15 | 2.30 | 1.15 | 0.59 | 0.94 |
| Deliveries (regions) | 16 | 1.84 | 2.01 | 2.30 | 0.28 | 0.61 | 0.99 |

| Slot time | Up to the 90%, at 1.17 | In the tail |
|---|---|---|
| Computing | 71.6% | 0.1% |
| Computing what was then lost | 2.2% | 0.0% |
| Starting | 0.7% | 0.0% |
| On disk | 0.0% | 0.0% |
| Reading from a cache, over the site's link | 9.7% | 0.0% |
| Waiting for the region's link | 0.0% | 0.0% |
| Waiting for an origin | 0.0% | 0.0% |
| Empty: queued jobs' data is not in the region | 2.6% | 0.0% |
| Empty: a queued job could run here | 0.2% | 0.0% |
| Empty: no queued job fits | 0.1% | 0.0% |
| Empty: no job | 12.8% | 99.9% |
| Sending outputs, beside the rest | 0.7% | 0.0% |

| Last jobs | Ended | Submitted | Queued | Data | Work | Slow machine | Lost | Upload | Usual work | Interrupted | Why |
|---|---|---|---|---|---|---|---|---|---|---|---|
| t8951-j546 (unsaved, 1 cores, r4) | 2.30 | 0.00 | 0.11 | 0.03 | 0.74 | 1.42 | 0.00 | 0.00 | 0.74 |  | a slower machine |
| t8951-j388 (unsaved, 1 cores, r4) | 2.29 | 0.00 | 0.11 | 0.03 | 0.74 | 1.42 | 0.00 | 0.00 | 0.74 |  | a slower machine |
| t8951-j496 (unsaved, 1 cores, r4) | 2.01 | 0.00 | 0.11 | 0.02 | 0.74 | 1.14 | 0.00 | 0.00 | 0.74 |  | a slower machine |
| t4918-j26 (unsaved, 1 cores, r12) | 2.01 | 0.00 | 0.07 | 0.00 | 0.74 | 1.20 | 0.00 | 0.00 | 0.74 |  | a slower machine |
| t4918-j344 (unsaved, 1 cores, r12) | 2.01 | 0.00 | 0.07 | 0.00 | 0.74 | 1.20 | 0.00 | 0.00 | 0.74 |  | a slower machine |
| t9334-j22 (unsaved, 1 cores, r0) | 2.00 | 0.00 | 0.12 | 0.04 | 0.74 | 1.09 | 0.00 | 0.00 | 0.60 |  | a slower machine |
| t4918-j503 (unsaved, 1 cores, r12) | 1.97 | 0.00 | 0.07 | 0.00 | 0.73 | 1.17 | 0.00 | 0.00 | 0.74 |  | a slower machine |
| t3203-j73 (unsaved, 1 cores, r6) | 1.97 | 0.00 | 0.13 | 0.03 | 0.74 | 1.07 | 0.00 | 0.00 | 0.18 |  | a slower machine |
| t6960-j20 (unsaved, 1 cores, r10) | 1.96 | 0.00 | 0.02 | 0.16 | 0.74 | 1.04 | 0.00 | 0.00 | 0.74 |  | a slower machine |
| t7215-j545 (unsaved, 4 cores, r1) | 1.93 | 0.00 | 0.23 | 0.00 | 0.74 | 0.88 | 0.08 | 0.00 | 0.74 | lost | a slower machine |

| Request | How many | Typical | Slowest 1% |
|---|---|---|---|
| Match: from a program's end to its pilot's next binding | 3742391 | 0.000 s | 0.000 s |
| First block: from a binding until its program computes | 8713390 | 20.786 s | 1482.709 s |
| Commit: from a program's end until its output is committed | 4920351 | 2.310 s | 11.548 s |

**It is the tail.** Nine pilots in ten had finished at 1.17, and then a few dozen jobs of six hours that could not save ran on machines of a third of the usual speed, beside 499,000 empty slots.

## A fifth of the full size, after the changes

This is `simulate real-night --full-size --scale 100 --seeds 900001 --table` on `c86e4791`, with trees by day, saved memory, kept inputs, the new forecasts and turns.
**It is not the full size.** Four such runs of builds in between were stopped: at their pace they needed 100 minutes or more, against 60 before. A fifth of the model's thread was the search for jobs that read a pilot's inputs again, which has since been bounded.

987192 jobs on 100000 slots took 39725 s, which stands for 11.0 h: **1.36 times the limit** of 29122 s.
The limit is the longest of these: cold bytes over the links 1.00, work over the cores 0.85, the last long job 0.70, bytes out of the caches 0.65, bytes over the sites' links 0.65, work over the GPUs 0.61, cold bytes out of the origins 0.35.
Times without a unit are over the limit.

| Phase | Machines | Half had finished | 90% | The last | Long tail | Half of it was done | 90% of it |
|---|---|---|---|---|---|---|---|
| Cold data over the links (regions) | 20 | 1.14 | 1.15 | 1.15 | 0.00 | 0.58 | 1.04 |
| Computing (pilots) | 3252 | 1.04 | 1.14 | 1.36 | 0.22 | 0.60 | 0.94 |
| Uploads (pilots) | 3252 | 1.00 | 1.14 | 1.36 | 0.23 | 0.51 | 0.88 |
| Deliveries (regions) | 16 | 1.17 | 1.35 | 1.36 | 0.01 | 0.51 | 0.89 |

| Slot time | Up to the 90%, at 1.14 | In the tail |
|---|---|---|
| Computing | 74.9% | 0.1% |
| Computing what was then lost | 1.4% | 0.0% |
| Starting | 0.7% | 0.0% |
| On disk | 0.0% | 0.0% |
| Reading from a cache, over the site's link | 5.7% | 0.0% |
| Waiting for the region's link | 0.0% | 0.0% |
| Waiting for an origin | 0.0% | 0.0% |
| Empty: data is elsewhere, and the link is full | 2.4% | 0.0% |
| Empty: data is elsewhere, and the link has room | 0.0% | 0.0% |
| Empty: a queued job could run here | 0.2% | 0.0% |
| Empty: no queued job fits | 0.0% | 0.0% |
| Empty: no job | 14.7% | 99.9% |
| Sending outputs, beside the rest | 1.5% | 0.0% |

| Last jobs | Ended | Submitted | Queued | Data | Work | Slow machine | Lost | Upload | Usual work | Interrupted | Why |
|---|---|---|---|---|---|---|---|---|---|---|---|
| t922-j205 (saves, 4 cores, r9) | 1.36 | 0.00 | 0.11 | 0.07 | 0.75 | 0.04 | 0.39 | 0.00 | 0.69 | lost, stopped | a fault |
| t922-j206 (saves, 4 cores, r9) | 1.35 | 0.00 | 0.10 | 0.06 | 0.75 | 0.03 | 0.41 | 0.00 | 0.69 | lost, stopped, reclaimed | a fault |
| t1507-j257 (saves, 1 cores, r14) | 1.35 | 0.00 | 0.19 | 0.04 | 0.81 | 0.03 | 0.28 | 0.00 | 0.74 | stopped, lost, stopped | a fault |
| t1507-j80 (saves, 1 cores, r11) | 1.29 | 0.00 | 0.12 | 0.09 | 0.74 | 0.01 | 0.34 | 0.00 | 0.74 | lost, stopped | a fault |
| t1507-j179 (saves, 1 cores, r14) | 1.29 | 0.00 | 0.17 | 0.05 | 0.82 | -0.02 | 0.27 | 0.00 | 0.74 | stopped, lost, stopped | a fault |
| t922-j201 (saves, 4 cores, r9) | 1.29 | 0.00 | 0.10 | 0.07 | 0.70 | 0.02 | 0.39 | 0.00 | 0.69 | lost, stopped, reclaimed | a fault |
| t922-j222 (saves, 4 cores, r9) | 1.28 | 0.00 | 0.07 | 0.07 | 0.73 | 0.02 | 0.40 | 0.00 | 0.69 | lost, stopped | a fault |
| t922-j211 (saves, 4 cores, r9) | 1.27 | 0.00 | 0.08 | 0.03 | 0.75 | -0.01 | 0.43 | 0.00 | 0.69 | lost, stopped | a fault |
| t922-j198 (saves, 4 cores, r9) | 1.26 | 0.00 | 0.06 | 0.06 | 0.72 | 0.02 | 0.41 | 0.00 | 0.69 | lost, stopped | a fault |
| t922-j204 (saves, 4 cores, r9) | 1.26 | 0.00 | 0.06 | 0.06 | 0.75 | -0.01 | 0.40 | 0.00 | 0.69 | lost, stopped | a fault |

| Request | How many | Typical | Slowest 1% |
|---|---|---|---|
| Match: from a program's end to its pilot's next binding | 781696 | 0.000 s | 0.000 s |
| First block: from a binding until its program computes | 1755534 | 18.362 s | 984.687 s |
| Commit: from a program's end until its output is committed | 987192 | 2.295 s | 9.181 s |

**Links set the bulk, and lost saves the tail.** The links end together at 1.15, with 12% of what jobs read crossing them. No slow machine is left among the last jobs. All ten are of about six hours, and lost 0.3 to 0.4 of the bound when a machine was lost.
At 40,000 slots, such jobs were those whose images could not be resumed while their site was down, since the model gives each site a [class of machine](auto-save-planning.md) of its own.

## The full size, after those changes

This is `simulate real-night --full-size --seeds 900201 --table` on `67c4bacf`, a seed that nothing was tuned on. It took 80 minutes and 22 GB.

4967656 jobs on 499936 slots took 39431 s, which stands for 11.0 h: **1.36 times the limit** of 29074 s.
The limit is the longest of these: cold bytes over the links 1.00, work over the cores 0.87, the last long job 0.70, bytes out of the caches 0.65, bytes over the sites' links 0.65, work over the GPUs 0.56, cold bytes out of the origins 0.55.
Times without a unit are over the limit.

| Phase | Machines | Half had finished | 90% | The last | Long tail | Half of it was done | 90% of it |
|---|---|---|---|---|---|---|---|
| Cold data over the links (regions) | 20 | 1.14 | 1.15 | 1.18 | 0.03 | 0.63 | 1.02 |
| Computing (pilots) | 15665 | 1.02 | 1.11 | 1.36 | 0.24 | 0.62 | 0.95 |
| Uploads (pilots) | 15663 | 0.98 | 1.09 | 1.36 | 0.27 | 0.49 | 0.85 |
| Deliveries (regions) | 16 | 1.25 | 1.34 | 1.36 | 0.02 | 0.50 | 0.91 |

| Slot time | Up to the 90%, at 1.11 | In the tail |
|---|---|---|
| Computing | 78.0% | 0.3% |
| Computing what was then lost | 1.5% | 0.0% |
| Starting | 0.8% | 0.0% |
| On disk | 0.0% | 0.0% |
| Reading from a cache, over the site's link | 4.9% | 0.0% |
| Waiting for the region's link | 0.0% | 0.0% |
| Waiting for an origin | 0.0% | 0.0% |
| Empty: data is elsewhere, and the link is full | 2.8% | 0.1% |
| Empty: data is elsewhere, and the link has room | 0.0% | 0.0% |
| Empty: a queued job could run here | 0.4% | 0.0% |
| Empty: no queued job fits | 0.0% | 0.0% |
| Empty: no job | 11.6% | 99.6% |
| Sending outputs, beside the rest | 1.3% | 0.0% |

| Last jobs | Ended | Submitted | Queued | Data | Work | Slow machine | Lost | Upload | Usual work | Interrupted | Why |
|---|---|---|---|---|---|---|---|---|---|---|---|
| t1519-j100 (saves, 1 cores, r5) | 1.36 | 0.00 | 0.18 | 0.03 | 0.75 | 0.10 | 0.29 | 0.00 | 0.52 | lost, stopped | a fault |
| t11172-j70 (unsaved, 1 cores, r10) | 1.34 | 0.00 | 0.09 | 0.03 | 0.74 | 0.35 | 0.13 | 0.00 | 0.74 | lost | a slower machine |
| t3320-j156 (saves, 1 cores, r9) | 1.34 | 0.00 | 0.00 | 0.19 | 0.74 | 0.41 | 0.00 | 0.00 | 0.74 | stopped | a slower machine |
| t3320-j145 (saves, 1 cores, r9) | 1.33 | 0.00 | 0.00 | 0.16 | 0.74 | 0.34 | 0.09 | 0.00 | 0.74 | outrun | a slower machine |
| t3320-j158 (saves, 1 cores, r9) | 1.33 | 0.00 | 0.00 | 0.19 | 0.74 | 0.39 | 0.00 | 0.00 | 0.74 | stopped | a slower machine |
| t8253-j1344 (saves, 1 cores, r5) | 1.32 | 0.00 | 0.44 | 0.00 | 0.74 | 0.07 | 0.06 | 0.00 | 0.17 | stopped, lost | more work |
| t3320-j154 (saves, 1 cores, r9) | 1.32 | 0.00 | 0.00 | 0.19 | 0.74 | 0.39 | 0.00 | 0.00 | 0.74 | stopped | a slower machine |
| t6518-j595 (saves, 2 cores, r3) | 1.32 | 0.00 | 0.25 | 0.02 | 0.75 | 0.02 | 0.29 | 0.00 | 0.55 | lost, stopped | a fault |
| t3320-j159 (saves, 1 cores, r9) | 1.32 | 0.00 | 0.00 | 0.19 | 0.74 | 0.39 | 0.00 | 0.00 | 0.74 | stopped | a slower machine |
| t11172-j105 (unsaved, 1 cores, r10) | 1.32 | 0.00 | 0.11 | 0.03 | 0.74 | 0.32 | 0.12 | 0.00 | 0.74 | lost | a slower machine |

| Request | How many | Typical | Slowest 1% |
|---|---|---|---|
| Match: from a program's end to its pilot's next binding | 4350136 | 0.000 s | 0.000 s |
| First block: from a binding until its program computes | 8899656 | 16.127 s | 854.732 s |
| Commit: from a program's end until its output is committed | 4967656 | 2.304 s | 29.950 s |

**The full size agrees with a fifth of it:** links end at 1.15 to 1.18, and fewer than 200 jobs of six hours make the rest. Half of the last ten could save, and yet stayed on slower machines.
The worst-served user waited 23 times as long as under ideal fair share.

### The scoreboard, before and after

These are paired changes from `778eda0c` to `c86e4791`, on seeds 900001 to 900012 at 1,000 slots, which nothing was tuned on. [Performance](../docs/reference/performance.md#nights-in-virtual-time) has the new figures themselves.

| Row | Finish before | Change | Medium tasks before | Change |
|---|---|---|---|---|
| `real` | 2.34 | −0.94 ± 0.03 | 4.9 | −1.9 |
| `long-jobs` | 1.63 | −0.36 ± 0.16 | 2.2 | −1.0 |
| `heavy` | 1.36 | −0.06 ± 0.01 | 4.2 | −1.2 |
| `third-night` | 1.49 | −0.06 ± 0.02 | 4.1 | −1.2 |
| `stampede-steps` | 1.24 | 0.00 ± 0.02 | 1.6 | −0.2 |
| `night-steps` | 1.17 | +0.01 ± 0.02 | 1.3 | −0.3 |
| `columns` | 1.07 | **+0.02 ± 0.01** | 1.3 | −0.3 |
| `reclaim-wave` | 1.26 | **+0.04 ± 0.02** | 1.2 | −0.1 |
| `night` | 1.25 | **+0.05 ± 0.02** | 1.2 | −0.1 |
| `skims` | 1.07 | **+0.15 ± 0.01**, mostly since the model now charges for third copies | 1.4 | −0.3 |

So tasks end sooner everywhere, but nights of uncuttable, even jobs end later than they did. Three changes to the planner were made side by side, and their sum was not tuned. The planner grew from 12,650 lines to 13,700, where it should have shrunk.

### The scoreboard after the work on links and last jobs

These are `67c4bacf` and `1b25eaf3` on seeds that nothing was tuned on. The first figure of each pair from 900001 was taken on `c86e4791`, just before the former.

| Row | Seeds | Before | After |
|---|---|---|---|
| `real-8k` | 20 from 900001 | 1.41 | **1.47** |
| `real-8k` | 20 from 900301 | 1.43 | **1.46** (+0.03 ± 0.025), and the worst 1.78 against 1.62 |
| `real` | 12 from 900001 | 1.40 | 1.46 |
| `real` | 20 from 900301 | 1.47 | 1.47 (−0.01 ± 0.02) |
| `heavy-8k` | 10 from 900001 | 1.22 | 1.18 |
| `skims` | 12 from 900001 | 1.22 | 1.12 |
| `third-night` | the same | 1.43 | 1.39 |
| `stampede-steps`, `reclaim-wave`, `night` | the same | 1.24, 1.29, 1.30 | 1.24, 1.28, 1.29 |

**The target probably got about 0.04 worse** (5341), though each change had looked neutral by itself on five to 22 seeds. Nine tenths of the work ends when it did, so it is the last jobs. Twenty more seeds and a steadier measure [showed no such loss](what-is-left-of-the-night.md#did-the-planner-get-worse-before-this-5341).
The gains of 0.03 to 0.07 that [the stampedes' fix](last-jobs.md) showed on its own fresh seeds hardly show on these. A dozen nights cannot resolve 0.03: the next change should be judged on forty or more, or on a steadier figure such as the twentieth-last job.

## The full size on `f84c8545`

This is `simulate real-night --full-size --seeds 900401 --table`, on another seed that nothing was tuned on. It took 70 minutes.

4986210 jobs on 500016 slots took 46082 s, which stands for 12.8 h: **1.58 times the limit** of 29081 s.
The limit is the longest of these: cold bytes over the links 1.00, work over the cores 0.88, the last long job 0.71, bytes out of the caches 0.65, bytes over the sites' links 0.65, work over the GPUs 0.56, cold bytes out of the origins 0.41.
Times without a unit are over the limit.

| Phase | Machines | Half had finished | 90% | The last | Long tail | Half of it was done | 90% of it |
|---|---|---|---|---|---|---|---|
| Cold data over the links (regions) | 20 | 1.12 | 1.13 | 1.13 | 0.00 | 0.59 | 1.01 |
| Computing (pilots) | 15801 | 1.03 | 1.10 | 1.58 | 0.48 | 0.62 | 0.96 |
| Uploads (pilots) | 15801 | 1.00 | 1.08 | 1.58 | 0.51 | 0.50 | 0.88 |
| Deliveries (regions) | 16 | 1.33 | 1.48 | 1.58 | 0.10 | 0.53 | 0.94 |

| Slot time | Up to the 90%, at 1.10 | In the tail |
|---|---|---|
| Computing | 79.5% | 0.1% |
| Computing what was then lost | 1.7% | 0.0% |
| Starting | 0.7% | 0.0% |
| On disk | 0.0% | 0.0% |
| Reading from a cache, over the site's link | 6.1% | 0.0% |
| Waiting for the region's link | 0.0% | 0.0% |
| Waiting for an origin | 0.0% | 0.0% |
| Empty: data is elsewhere, and the link is full | 2.4% | 0.0% |
| Empty: data is elsewhere, and the link has room | 0.0% | 0.0% |
| Empty: a queued job could run here | 0.4% | 0.0% |
| Empty: no queued job fits | 0.1% | 0.0% |
| Empty: no job | 9.2% | 99.9% |
| Sending outputs, beside the rest | 1.0% | 0.0% |

| Last jobs | Ended | Submitted | Queued | Data | Work | Slow machine | Lost | Upload | Usual work | Interrupted | Why |
|---|---|---|---|---|---|---|---|---|---|---|---|
| t4285-j124 (unsaved, 1 cores, r14) | 1.58 | 0.00 | 0.14 | 0.00 | 0.74 | 0.04 | 0.66 | 0.00 | 0.10 | reclaimed | a fault |
| t4285-j387 (unsaved, 1 cores, r14) | 1.54 | 0.00 | 0.14 | 0.00 | 0.74 | -0.09 | 0.75 | 0.00 | 0.10 | lost | a fault |
| t10513-j2346 (unsaved, 4 cores, r5) | 1.48 | 0.15 | 0.14 | 0.00 | 0.59 | -0.13 | 0.73 | 0.00 | 0.05 | outrun | a fault |
| t10513-j11 (unsaved, 4 cores, r5) | 1.44 | 0.15 | 0.09 | 0.00 | 0.58 | 0.10 | 0.51 | 0.00 | 0.05 | reclaimed | more work |
| t10513-j619 (unsaved, 4 cores, r11) | 1.44 | 0.15 | 0.18 | 0.00 | 0.59 | 0.04 | 0.47 | 0.00 | 0.05 | lost | more work |
| t8341-j588 (unsaved, 1 cores, r0) | 1.43 | 0.00 | 0.10 | 0.03 | 0.62 | 0.13 | 0.54 | 0.00 | 0.09 | reclaimed | a fault |
| t4285-j516 (unsaved, 1 cores, r14) | 1.42 | 0.00 | 0.14 | 0.00 | 0.74 | -0.07 | 0.61 | 0.00 | 0.10 | reclaimed | more work |
| t10513-j429 (unsaved, 4 cores, r5) | 1.41 | 0.15 | 0.17 | 0.00 | 0.59 | 0.03 | 0.46 | 0.00 | 0.05 | lost | more work |
| t5242-j55 (saves, 1 cores, r7) | 1.40 | 0.00 | 0.21 | 0.02 | 0.75 | 0.05 | 0.39 | 0.00 | 0.20 | lost, stopped, lost, stopped, reclaimed | more work |
| t10513-j2313 (unsaved, 4 cores, r9) | 1.40 | 0.15 | 0.18 | 0.00 | 0.55 | 0.00 | 0.51 | 0.00 | 0.05 | lost | a fault |

| Request | How many | Typical | Slowest 1% |
|---|---|---|---|
| Match: from a program's end to its pilot's next binding | 3550305 | 0.000 s | 0.000 s |
| First block: from a binding until its program computes | 8136160 | 16.160 s | 1332.066 s |
| Commit: from a program's end until its output is committed | 4986210 | 2.309 s | 13.852 s |

**The links ended at 1.13, and a dozen jobs made the other 0.45.** Nine of the last ten could not save, took seven to twelve times their task's usual work, and so had been put on machines that could be taken back.

## The full size with peril and insurance

These three ran side by side for an hour, on the planner of `99760149`. That lacks the [later cap](what-is-left-of-the-night.md#what-was-built) on insuring reclaimable machines, which was never tried at this size.

| Seed | Finish | The links' end | Medium tasks | The worst-served user | |
|---|---|---|---|---|---|
| 900401 | 1.42, from 1.58 | 1.18 | 2.8 | 17 | One rule was made from this night's last jobs, so it is not fresh. |
| 900402 | 1.43 | 1.12 | 2.6 | 28 | |
| 900403 | 1.43 | 1.14 | 2.4 | 1,374 | That user's wait was not traced. |

**The aim of 1.2 is missed, and no gain is shown on a fresh seed at this size:** an older planner took 1.36 on another. With sixty times the jobs of `real-8k`, some six-hour job always meets a fault late. This is seed 900402.

4945757 jobs on 500000 slots took 41620 s, which stands for 11.6 h: **1.43 times the limit** of 29095 s.
The limit is the longest of these: cold bytes over the links 1.00, work over the cores 0.85, the last long job 0.69, bytes out of the caches 0.65, bytes over the sites' links 0.65, work over the GPUs 0.59, cold bytes out of the origins 0.53.
Times without a unit are over the limit.

| Phase | Machines | Half had finished | 90% | The last | Long tail | Half of it was done | 90% of it |
|---|---|---|---|---|---|---|---|
| Cold data over the links (regions) | 20 | 1.11 | 1.11 | 1.12 | 0.01 | 0.63 | 1.01 |
| Computing (pilots) | 15885 | 1.01 | 1.09 | 1.43 | 0.34 | 0.60 | 0.95 |
| Uploads (pilots) | 15885 | 0.98 | 1.05 | 1.43 | 0.38 | 0.51 | 0.88 |
| Deliveries (regions) | 16 | 1.22 | 1.37 | 1.43 | 0.06 | 0.53 | 0.94 |

| Slot time | Up to the 90%, at 1.09 | In the tail |
|---|---|---|
| Computing | 78.3% | 0.1% |
| Computing what was then lost | 3.1% | 0.0% |
| Starting | 0.6% | 0.0% |
| On disk | 0.0% | 0.0% |
| Reading from a cache, over the site's link | 4.8% | 0.0% |
| Waiting for the region's link | 0.0% | 0.0% |
| Waiting for an origin | 0.0% | 0.0% |
| Empty: data is elsewhere, and the link is full | 3.0% | 0.1% |
| Empty: data is elsewhere, and the link has room | 0.0% | 0.0% |
| Empty: a queued job could run here | 0.3% | 0.0% |
| Empty: no queued job fits | 0.3% | 0.0% |
| Empty: no job | 9.5% | 99.8% |
| Sending outputs, beside the rest | 1.1% | 0.0% |

| Last jobs | Ended | Submitted | Queued | Data | Work | Slow machine | Lost | Upload | Usual work | Interrupted | Why |
|---|---|---|---|---|---|---|---|---|---|---|---|
| t2699-j445 (unsaved, 1 cores, r3) | 1.43 | 0.06 | 0.07 | 0.00 | 0.60 | 0.06 | 0.64 | 0.00 | 0.45 | outrun | a fault |
| t4212-j264 (saves, 1 cores, r15) | 1.41 | 0.00 | 0.63 | 0.01 | 0.71 | -0.00 | 0.06 | 0.00 | 0.65 | lost, program, stopped, program, stopped | waiting in the queue |
| t8151-j353 (unsaved, 1 cores, r15) | 1.38 | 0.00 | 0.37 | 0.03 | 0.60 | 0.08 | 0.30 | 0.00 | 0.57 | lost, program | a fault |
| t5222-j434 (unsaved, 1 cores, r11) | 1.37 | 0.00 | 0.12 | 0.00 | 0.74 | -0.03 | 0.54 | 0.00 | 0.74 | reclaimed, outrun | a fault |
| t2926-j66 (saves, 1 cores, r4) | 1.36 | 0.00 | 0.18 | 0.01 | 0.75 | 0.18 | 0.26 | 0.00 | 0.74 | lost, stopped | a fault |
| t8803-j362 (saves, 1 cores, r4) | 1.36 | 0.00 | 0.48 | 0.01 | 0.75 | -0.07 | 0.21 | 0.00 | 0.13 | stopped, outrun | more work |
| t1427-j151 (saves, 1 cores, r4) | 1.34 | 0.00 | 0.30 | 0.01 | 0.80 | 0.09 | 0.14 | 0.00 | 0.05 | stopped, lost, stopped | more work |
| t248-j254 (saves, 1 cores, r3) | 1.33 | 0.00 | 0.00 | 0.00 | 0.75 | 0.29 | 0.29 | 0.00 | 0.56 | outrun | a fault |
| t917-j146 (saves, 1 cores, r0) | 1.33 | 0.00 | 0.13 | 0.03 | 0.74 | 0.04 | 0.38 | 0.00 | 0.72 | lost, stopped, reclaimed | a fault |
| t870-j82 (saves, 1 cores, r0) | 1.33 | 0.00 | 0.05 | 0.05 | 0.75 | 0.06 | 0.42 | 0.00 | 0.74 | lost | a fault |

| Request | How many | Typical | Slowest 1% |
|---|---|---|---|
| Match: from a program's end to its pilot's next binding | 3479672 | 0.000 s | 0.000 s |
| First block: from a binding until its program computes | 7945051 | 16.136 s | 977.389 s |
| Commit: from a program's end until its output is committed | 4945757 | 2.305 s | 16.136 s |

## The questions for many machines, written before the runs

One machine replays about 1,100 slots, and only saturated. The model is the only thing that has run `real-night` at a size where its links, and not a few jobs, set the finish.

1. **Where does the time of a real night of 8,000 slots go,** with real round trips, lost packets, and links, archives, caches and sites held to their rates?
2. **What do real machines pay there that the model does not?** On one saturated machine it ended 22% too soon, and that could not tell a slow product from a starved harness.
3. Does every promise hold at that size, with the night's crashes, which had never been spread?

About 530 cores answer them, at 20 ms of CPU for each slot-second with twice that to spare. A rehearsal of 400 slots on a dozen machines comes first.

## The rig

**This is not the full size.** A real night of 500,000 slots would need some 30,000 cores for eight hours, and two runs had to fit in 850 core-hours. It is 8,008 slots with time compressed sixty times, so jobs start and end about as often as at full size.
`generate real-night 77101 DIR --scale 8 --regions 7 --length 2 --data 0.15 --quick-content` has 77,453 jobs that must commit, 1,399 pilots and 49 caches. Blocks are as large as ever, so columns cost 2.2 times their bytes, which the limit does not count.

It ran on 106 virtual machines with 542 cores. Each server of the centre and each cache had one to itself, but the three central stores shared the users'. Traffic went through tunnels, in packets of up to 60 kB.

| What | How it was held |
|---|---|
| Regions' links to the centre | By the network, to 169 or 17 Mb/s, with round trips of 5 to 14 ms and 0.1% of packets lost. Control shared them. |
| Paths between regions | 12 ms and the same loss, but for those between two small regions. Those from a large to a small one had its rate, each by itself. |
| Caches | By the network, to 190 or 181 Mb/s each way. It drops what exceeds that, about 30% of what a busy cache sent, which a real network card would not. |
| Archives and sites' links | By the replay |
| Faults | The scenario's, with a real partition of one region for 180 s. One central store's minute of slowness was left out. |

The machines were shared with others. In one sample, a pilot's machine waited for its host 15% of the time at the median and 57% at worst. So starts and reads are slower here than on hardware of one's own.

## 8,000 real slots, on `778eda0c`

77453 jobs on 8008 slots took 1915 s, which stands for 31.9 h: **3.91 times the limit** of 490 s.
The limit is the longest of these: cold bytes over the links 1.00, work over the cores 0.82, the last long job 0.68, work over the GPUs 0.57, cold bytes out of the origins 0.57, bytes out of the caches 0.52, bytes over the sites' links 0.52.
Times without a unit are over the limit.

| Phase | Machines | Half had finished | 90% | The last | Long tail | Half of it was done | 90% of it |
|---|---|---|---|---|---|---|---|
| Cold data over the links (regions) | 7 | 3.90 | 3.90 | 3.90 | 0.00 | 2.05 | 3.47 |
| Computing (pilots) | 1397 | 2.69 | 3.88 | 3.91 | 0.03 | 0.88 | 1.50 |
| Uploads (pilots) | 1396 | 1.95 | 3.82 | 3.91 | 0.09 | 0.79 | 1.58 |
| Deliveries (regions) | 7 | 3.90 | 3.91 | 3.91 | 0.00 | 0.81 | 1.58 |

| Slot time | Up to the 90%, at 3.88 | In the tail |
|---|---|---|
| Computing | 20.4% | 0.4% |
| Computing what was then lost | 0.8% | 0.0% |
| Starting | 0.8% | 0.0% |
| On disk | 0.5% | 0.0% |
| Reading from a cache, over the site's link | 9.1% | 0.0% |
| Waiting for the region's link | 0.0% | 0.0% |
| Waiting for an origin | 0.1% | 0.0% |
| Empty: data is elsewhere, and the link is full | 1.6% | 0.0% |
| Empty: data is elsewhere, and the link has room | 30.6% | 0.1% |
| Empty: a queued job could run here | 2.6% | 0.0% |
| Empty: no queued job fits | 0.3% | 0.0% |
| Empty: no job | 33.2% | 99.4% |
| Sending outputs, beside the rest | 2.8% | 0.0% |

| Last jobs | Ended | Submitted | Queued | Data | Work | Slow machine | Lost | Upload | Usual work | Interrupted | Why |
|---|---|---|---|---|---|---|---|---|---|---|---|
| t154-j10 (steps, 1 cores, r1) | 3.91 | 0.26 | 3.60 | 0.00 | 0.05 | 0.00 | 0.00 | 0.00 | 0.04 |  | waiting in the queue |
| t457-j22 (steps, 1 cores, r1) | 3.91 | 0.25 | 3.65 | 0.00 | 0.01 | 0.00 | 0.00 | 0.00 | 0.01 |  | waiting in the queue |
| t1428-j14 (steps, 1 cores, r2) | 3.91 | 0.26 | 3.64 | 0.00 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 |  | waiting in the queue |
| t678-j16 (steps, 1 cores, r1) | 3.91 | 0.51 | 3.39 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.01 |  | waiting in the queue |
| t1428-j13 (steps, 1 cores, r0) | 3.90 | 0.26 | 3.64 | 0.00 | 0.00 | -0.00 | 0.00 | 0.00 | 0.00 | failed | waiting in the queue |
| t65-j4 (steps, 1 cores, r3) | 3.90 | 0.00 | 3.87 | 0.00 | 0.03 | -0.00 | 0.00 | 0.00 | 0.26 |  | waiting in the queue |
| t820-j19 (steps, 1 cores, r1) | 3.90 | 0.00 | 3.89 | 0.00 | 0.01 | -0.00 | 0.00 | 0.00 | 0.01 |  | waiting in the queue |
| t154-j5 (steps, 1 cores, r0) | 3.90 | 0.26 | 3.62 | 0.01 | 0.02 | -0.00 | 0.00 | 0.00 | 0.04 |  | waiting in the queue |
| t1219-j30 (steps, 1 cores, r3) | 3.90 | 0.27 | 3.63 | 0.00 | 0.01 | -0.00 | 0.00 | 0.00 | 0.02 |  | waiting in the queue |
| t1219-j2 (steps, 1 cores, r0) | 3.90 | 0.27 | 3.63 | 0.00 | 0.01 | -0.00 | 0.00 | 0.00 | 0.02 |  | waiting in the queue |

| Request | How many | Typical | Slowest 1% |
|---|---|---|---|
| Match: from a program's end to its pilot's next binding | 28300 | 0.085 s | 30.319 s |
| First block: from a binding until its program computes | 142770 | 0.959 s | 35.210 s |
| Commit: from a program's end until its output is committed | 77453 | 0.101 s | 243.800 s |

**Slots waited, and for the origins.** Nine tenths of the work was done at 1.63. The rest trickled in behind first passes: archives read 3.2 times what origins sent, while links had room.
The model gives this folder 2.76, and 1.10 for nine tenths of the work.

All 77,453 outputs were fetched and recomputed from the seeds, and were right. P1 to P5 held. **The checker's verdict was a failure, for one job under P6.** It had finished its steps behind the cut, and the leader stopped the attempt
that had started afresh 22 s after the cut, where 10 s are allowed. The job then ended from its furthest save. The region's news most likely waited behind the stores' copies on its link; see the next table.

| What the machines showed | Size | Now |
|---|---|---|
| A relay carried parked outputs twice, and took them for lost | 143 finished jobs ran again | [Fixed](bugs/5100-parked-output-carried-twice.md) |
| Stores copied outputs many times over, and choked the thin links | 139,000 repairs at the centre. The region that had been cut off committed minutes late, and 217 more of its jobs ran again. | [Fixed](bugs/5101-repair-storm.md) |
| Caches took over from sound peers whose probes went unanswered for 6 s | 76 times in the first six minutes; 48 MB came again for bound jobs | Left. The network's dropping is the likely cause. |
| Caches could not learn which jobs had ended, since the question waits behind users' listings and has the patience of a probe | 389 times in the same minutes. They ask again a lease later. | Fixed after the second run |
| The leader used 2.9 cores, and its one planning thread 36% of a core | At about 120 commits a second | It had room. |

The set-up failed twice before this run, with no job submitted: caches were not warm in time, and the leader refused 32 datasets at once for longer than the replay would wait.

## The same night, on `8ace6e1f`

This build has trees by day, kept inputs, the new forecasts and turns, and the fixes of 5100 to 5103. The folder and the rig were the same, on other machines. Replayed jobs cannot have their memory saved, so none did.

77453 jobs on 8008 slots took 981 s, which stands for 16.4 h: **2.00 times the limit** of 490 s.
The limit is the longest of these: cold bytes over the links 1.00, work over the cores 0.82, the last long job 0.68, work over the GPUs 0.57, cold bytes out of the origins 0.57, bytes out of the caches 0.52, bytes over the sites' links 0.52.
Times without a unit are over the limit.

| Phase | Machines | Half had finished | 90% | The last | Long tail | Half of it was done | 90% of it |
|---|---|---|---|---|---|---|---|
| Cold data over the links (regions) | 7 | 1.92 | 1.93 | 1.93 | 0.00 | 1.29 | 1.80 |
| Computing (pilots) | 1398 | 1.71 | 1.92 | 2.00 | 0.09 | 0.75 | 1.21 |
| Uploads (pilots) | 1398 | 1.61 | 1.91 | 2.00 | 0.09 | 0.66 | 1.22 |
| Deliveries (regions) | 7 | 1.95 | 2.00 | 2.00 | 0.00 | 0.67 | 1.22 |

| Slot time | Up to the 90%, at 1.92 | In the tail |
|---|---|---|
| Computing | 41.4% | 0.2% |
| Computing what was then lost | 1.9% | 0.1% |
| Starting | 1.2% | 0.0% |
| On disk | 0.7% | 0.0% |
| Reading from a cache, over the site's link | 11.5% | 0.0% |
| Waiting for the region's link | 0.0% | 0.0% |
| Waiting for an origin | 0.5% | 0.0% |
| Empty: data is elsewhere, and the link is full | 16.3% | 0.0% |
| Empty: data is elsewhere, and the link has room | 4.2% | 0.0% |
| Empty: a queued job could run here | 1.8% | 0.0% |
| Empty: no queued job fits | 0.4% | 0.0% |
| Empty: no job | 20.0% | 99.7% |
| Sending outputs, beside the rest | 5.4% | 0.0% |

| Last jobs | Ended | Submitted | Queued | Data | Work | Slow machine | Lost | Upload | Usual work | Interrupted | Why |
|---|---|---|---|---|---|---|---|---|---|---|---|
| t1138-j17 (steps, 1 cores, r0) | 2.00 | 0.40 | 1.48 | 0.00 | 0.00 | -0.00 | 0.11 | 0.00 | 0.01 | stopped | waiting in the queue |
| t1138-j37 (steps, 1 cores, r0) | 2.00 | 0.40 | 1.48 | 0.00 | 0.00 | -0.00 | 0.11 | 0.00 | 0.01 | stopped | waiting in the queue |
| t1138-j3 (steps, 1 cores, r2) | 1.97 | 0.40 | 1.48 | 0.00 | 0.09 | -0.01 | 0.00 | 0.00 | 0.01 |  | waiting in the queue |
| t1138-j34 (steps, 1 cores, r3) | 1.96 | 0.40 | 1.48 | 0.00 | 0.03 | -0.00 | 0.03 | 0.00 | 0.01 | stopped | waiting in the queue |
| t1138-j16 (steps, 1 cores, r0) | 1.95 | 0.40 | 1.48 | 0.00 | 0.02 | 0.00 | 0.04 | 0.00 | 0.01 | stopped | waiting in the queue |
| t1138-j9 (steps, 1 cores, r3) | 1.95 | 0.40 | 1.49 | 0.00 | 0.04 | 0.00 | 0.02 | 0.00 | 0.01 | stopped | waiting in the queue |
| t1138-j27 (steps, 1 cores, r1) | 1.95 | 0.40 | 1.48 | 0.00 | 0.03 | -0.00 | 0.03 | 0.00 | 0.01 | stopped | waiting in the queue |
| t1138-j24 (steps, 1 cores, r2) | 1.94 | 0.40 | 1.48 | 0.00 | 0.03 | 0.00 | 0.02 | 0.00 | 0.01 | stopped | waiting in the queue |
| t1138-j33 (steps, 1 cores, r2) | 1.94 | 0.40 | 1.48 | 0.00 | 0.05 | -0.01 | 0.00 | 0.00 | 0.01 |  | waiting in the queue |
| t457-j39 (steps, 1 cores, r3) | 1.93 | 0.25 | 1.67 | 0.00 | 0.01 | -0.00 | 0.00 | 0.00 | 0.01 | stopped | waiting in the queue |

| Request | How many | Typical | Slowest 1% |
|---|---|---|---|
| Match: from a program's end to its pilot's next binding | 47156 | 0.030 s | 2.027 s |
| First block: from a binding until its program computes | 154151 | 0.445 s | 28.816 s |
| Commit: from a program's end until its output is committed | 77453 | 0.059 s | 259.678 s |

**It passed the checker:** no violation of P1 to P6, and all 77,453 outputs right. Archives read 1.00 times what origins sent. No finished job ran again for its parked output.
The central stores made 33,000 repairs and dropped 5,700 copies, against 139,000 and 112,000. The checker warned of 190 MB that came again for bound jobs, which is within its allowance.

| | Real, before | Model | Real, after | Model |
|---|---|---|---|---|
| Finish | 3.91 | 2.76 | **2.00** | 1.41 |
| Nine tenths of the work | 1.63 | 1.10 | 1.25 | 1.00 |
| Half of the cold data | 2.05 | 1.36 | 1.29 | 0.68 |
| Reading from caches, over computing | 0.45 | 0.22 | 0.28 | 0.14 |

Each ran once. **The model is 30% early on many machines, so the aim of 5% is missed.**

### What stands in the way

**The links stood half empty while the slots were busy, and then set the finish.** These are MB/s into all regions, from the senders' logs. The links can carry 91.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 to 15 |
|---|---|---|---|---|---|---|---|---|---|---|
| From origins | 20 | 43 | 35 | 33 | 14 | 24 | 22 | 46 | 64 | 74 to 79 |
| From other regions | 6 | 16 | 22 | 11 | 3 | 8 | 8 | 12 | 8 | 0 to 1 |

The first seven minutes left 22 GB of room unused. At the later rate that takes 0.58 of the bound, which is the whole gap to the model. One origin was down from 30 to 210 s, as in the model.
The cause was [found later](links-while-caches-serve.md), and was the second of these two suspects:

- **A new leader stages little.** Intake fell from about 60 to 15 MB/s in the 15 s after the election at 239 s, in all four large regions, and the first leader's first minute was as slow. It used five of its eight cores, and was not profiled.
- **A cache that is busy serving fetches slowly.** The links filled only when the slots began to empty. Until then each cache sent a third more than its cap let through, and its requests to origins waited in the same queue.

To tell them apart, replay the folder without the leader's loss, and then without the caches' caps.

| Also seen | Size | Now |
|---|---|---|
| Sound caches stepped aside, and some stayed out | 11 times. One region lacked two of its ten for three minutes. | [They come back](bugs/5105-cache-never-came-back.md), in a later build. That they step aside is left. |
| Caches gave up asking which jobs had ended | 234 times in six minutes | They wait ten times as long, in a later build (5104). |
| The region that had been cut off committed late | A tenth of its outputs took over 347 s, of which the cut was up to 180. The model's slowest 1% of all is about half of the real one. | Left |
| A job's start, and a step's | 0.10 and 0.03 s at the median, and 0.05 s more of its own for each step. The model has about 0.08 and 0.03. | Left: it is 2% of slot time. |

The two nights, the rehearsal and the replays below took 706 core-hours.

## With links that fill

These are the same folder on 104 machines with 512 cores, once [the window covered the lag of requests](links-while-caches-serve.md). Three machines held the five matchmakers.

### Behind cards, on `af7ddca3`

**The rig differs in one thing:** each cache's rate was held by a plain queue on its own machine, which pushes back and drops nothing, as a network card does.

77453 jobs on 8008 slots took 711 s, which stands for 11.9 h: **1.45 times the limit** of 490 s.
The limit is the longest of these: cold bytes over the links 1.00, work over the cores 0.82, the last long job 0.68, work over the GPUs 0.57, cold bytes out of the origins 0.57, bytes out of the caches 0.52, bytes over the sites' links 0.52.
Times without a unit are over the limit.

| Phase | Machines | Half had finished | 90% | The last | Long tail | Half of it was done | 90% of it |
|---|---|---|---|---|---|---|---|
| Cold data over the links (regions) | 7 | 1.43 | 1.43 | 1.43 | 0.00 | 0.84 | 1.32 |
| Computing (pilots) | 1396 | 1.21 | 1.43 | 1.45 | 0.03 | 0.69 | 1.06 |
| Uploads (pilots) | 1396 | 1.16 | 1.41 | 1.45 | 0.04 | 0.58 | 0.97 |
| Deliveries (regions) | 7 | 1.44 | 1.45 | 1.45 | 0.00 | 0.59 | 0.98 |

| Slot time | Up to the 90%, at 1.43 | In the tail |
|---|---|---|
| Computing | 56.2% | 0.3% |
| Computing what was then lost | 2.6% | 0.0% |
| Starting | 1.5% | 0.0% |
| On disk | 0.9% | 0.0% |
| Reading from a cache, over the site's link | 10.9% | 0.0% |
| Waiting for the region's link | 0.0% | 0.0% |
| Waiting for an origin | 0.0% | 0.0% |
| Empty: data is elsewhere, and the link is full | 6.3% | 0.1% |
| Empty: data is elsewhere, and the link has room | 0.3% | 0.0% |
| Empty: a queued job could run here | 1.4% | 0.0% |
| Empty: no queued job fits | 0.1% | 0.0% |
| Empty: no job | 19.7% | 99.6% |
| Sending outputs, beside the rest | 8.6% | 0.0% |

| Last jobs | Ended | Submitted | Queued | Data | Work | Slow machine | Lost | Upload | Usual work | Interrupted | Why |
|---|---|---|---|---|---|---|---|---|---|---|---|
| t65-j5 (steps, 1 cores, r1) | 1.45 | 0.00 | 1.39 | 0.00 | 0.02 | 0.04 | 0.00 | 0.00 | 0.26 |  | waiting in the queue |
| t154-j2 (steps, 1 cores, r0) | 1.45 | 0.26 | 1.14 | 0.00 | 0.06 | -0.01 | 0.00 | 0.00 | 0.04 |  | waiting in the queue |
| t154-j6 (steps, 1 cores, r0) | 1.45 | 0.26 | 1.15 | 0.00 | 0.03 | 0.01 | 0.00 | 0.00 | 0.04 |  | waiting in the queue |
| t154-j18 (steps, 1 cores, r0) | 1.44 | 0.26 | 1.14 | 0.00 | 0.03 | 0.01 | 0.00 | 0.00 | 0.04 |  | waiting in the queue |
| t457-j22 (steps, 1 cores, r1) | 1.44 | 0.25 | 1.18 | 0.00 | 0.01 | 0.00 | 0.00 | 0.00 | 0.01 |  | waiting in the queue |
| t803-j30 (steps, 1 cores, r0) | 1.44 | 0.00 | 1.43 | 0.00 | 0.01 | 0.00 | 0.00 | 0.00 | 0.01 |  | waiting in the queue |
| t457-j20 (steps, 1 cores, r2) | 1.44 | 0.25 | 1.18 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.01 |  | waiting in the queue |
| t803-j15 (steps, 1 cores, r0) | 1.44 | 0.00 | 1.43 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.01 |  | waiting in the queue |
| t457-j34 (steps, 1 cores, r4) | 1.44 | 0.25 | 1.18 | 0.00 | 0.00 | -0.00 | 0.00 | 0.00 | 0.01 |  | waiting in the queue |
| t803-j25 (steps, 1 cores, r3) | 1.44 | 0.00 | 1.43 | 0.00 | 0.00 | -0.00 | 0.00 | 0.00 | 0.01 |  | waiting in the queue |

| Request | How many | Typical | Slowest 1% |
|---|---|---|---|
| Match: from a program's end to its pilot's next binding | 49229 | 0.029 s | 7.837 s |
| First block: from a binding until its program computes | 142106 | 0.440 s | 20.107 s |
| Commit: from a program's end until its output is committed | 77453 | 0.065 s | 254.066 s |

All 77,453 outputs were fetched and were right, and P1 to P5 held. No cache stepped aside or was taken over while it lived, and no bound job's bytes came again.
**The checker's verdict was a failure, for one job under P6, by 0.09 s.** We made the partition 6.1 s later than the scenario says, and the checker goes by the scenario. The leader stopped the rival 4.0 s after the real cut had ended, where 10 s are allowed.
That job had been cut into pieces in the last seconds of the partition, and the later pieces ran 28 steps again that the attempt behind the cut had finished (5320). The checker judges each piece alone, and did not count that.

### Behind the first rig's dropping caps, on `72d54302`

This is the rig that gave 2.00. The build has half an hour more of other changes than the last. The checker found seven machines short of cores.

77453 jobs on 8008 slots took 828 s, which stands for 13.8 h: **1.69 times the limit** of 490 s.
The limit is the longest of these: cold bytes over the links 1.00, work over the cores 0.82, the last long job 0.68, work over the GPUs 0.57, cold bytes out of the origins 0.57, bytes out of the caches 0.52, bytes over the sites' links 0.52.
Times without a unit are over the limit.

| Phase | Machines | Half had finished | 90% | The last | Long tail | Half of it was done | 90% of it |
|---|---|---|---|---|---|---|---|
| Cold data over the links (regions) | 7 | 1.61 | 1.61 | 1.61 | 0.00 | 1.02 | 1.50 |
| Computing (pilots) | 1399 | 1.48 | 1.60 | 1.69 | 0.09 | 0.79 | 1.17 |
| Uploads (pilots) | 1399 | 1.34 | 1.59 | 1.69 | 0.10 | 0.62 | 1.09 |
| Deliveries (regions) | 7 | 1.62 | 1.69 | 1.69 | 0.00 | 0.64 | 1.10 |

| Slot time | Up to the 90%, at 1.60 | In the tail |
|---|---|---|
| Computing | 49.9% | 0.1% |
| Computing what was then lost | 2.2% | 0.0% |
| Starting | 1.6% | 0.0% |
| On disk | 1.2% | 0.0% |
| Reading from a cache, over the site's link | 15.4% | 0.0% |
| Waiting for the region's link | 0.0% | 0.0% |
| Waiting for an origin | 0.1% | 0.0% |
| Empty: data is elsewhere, and the link is full | 8.6% | 0.0% |
| Empty: data is elsewhere, and the link has room | 0.2% | 0.0% |
| Empty: a queued job could run here | 1.5% | 0.0% |
| Empty: no queued job fits | 0.2% | 0.0% |
| Empty: no job | 19.0% | 99.8% |
| Sending outputs, beside the rest | 6.0% | 0.0% |

| Last jobs | Ended | Submitted | Queued | Data | Work | Slow machine | Lost | Upload | Usual work | Interrupted | Why |
|---|---|---|---|---|---|---|---|---|---|---|---|
| t172-j31 (unsaved, 1 cores, r2) | 1.69 | 0.00 | 0.01 | 0.17 | 0.74 | -0.01 | 0.78 | 0.00 | 0.74 | lost | a fault |
| t172-j1 (unsaved, 1 cores, r2) | 1.66 | 0.00 | 0.01 | 0.12 | 0.74 | -0.03 | 0.83 | 0.00 | 0.74 | lost | a fault |
| t887-j132 (unsaved, 1 cores, r2) | 1.63 | 0.00 | 0.27 | 0.03 | 0.74 | -0.05 | 0.65 | 0.00 | 0.02 | lost | more work |
| t457-j18 (steps, 1 cores, r2) | 1.62 | 0.25 | 1.36 | 0.00 | 0.01 | -0.00 | 0.00 | -0.00 | 0.01 |  | waiting in the queue |
| t457-j39 (steps, 1 cores, r1) | 1.62 | 0.25 | 1.35 | 0.00 | 0.01 | 0.00 | 0.00 | 0.00 | 0.01 |  | waiting in the queue |
| t457-j22 (steps, 1 cores, r1) | 1.62 | 0.25 | 1.36 | 0.00 | 0.01 | 0.00 | 0.00 | -0.00 | 0.01 |  | waiting in the queue |
| t172-j33 (unsaved, 1 cores, r2) | 1.62 | 0.00 | 0.14 | 0.09 | 0.74 | -0.09 | 0.73 | 0.00 | 0.74 | lost | a fault |
| t457-j33 (steps, 1 cores, r0) | 1.62 | 0.25 | 1.36 | 0.00 | 0.01 | -0.00 | 0.00 | 0.00 | 0.01 |  | waiting in the queue |
| t457-j4 (steps, 1 cores, r2) | 1.62 | 0.25 | 1.36 | 0.00 | 0.01 | 0.00 | 0.00 | 0.00 | 0.01 |  | waiting in the queue |
| t457-j40 (steps, 1 cores, r1) | 1.62 | 0.25 | 1.35 | 0.00 | 0.01 | 0.00 | 0.00 | 0.00 | 0.01 |  | waiting in the queue |

| Request | How many | Typical | Slowest 1% |
|---|---|---|---|
| Match: from a program's end to its pilot's next binding | 42466 | 0.039 s | 2.297 s |
| First block: from a binding until its program computes | 148028 | 0.628 s | 31.302 s |
| Commit: from a program's end until its output is committed | 77453 | 0.072 s | 160.597 s |

**It passed the checker,** with all 77,453 outputs right. No cache stepped aside, against 11 times before. Peers were taken over for lost probes 21 times, against 55, and 2 MB came again for bound jobs, against 190.

| One run each | Dropping caps, before | Dropping caps | Cards |
|---|---|---|---|
| Finish | 2.00 | **1.69** | **1.45** |
| The model of that build, with `--goodput 0.9` in the last two | 1.41 | 1.45 | 1.35 |
| Half of the cold data | 1.29 | 1.02 | 0.84 |
| MB/s into all regions in the first seven minutes, of 91 | 38 | 67 | 68 |
| The same in the minute after the election | 17 | 52 | 81 |
| GB from origins, and in all | | 52, 61 | 48, 52 |
| Commits of outputs made during the cut, after it: half, and 90% | 221 s, 325 s | 130 s, 437 s | 97 s, 319 s |
| Commits of that region's later outputs: half, and 99% | 4.6 s, 50 s | 1.3 s, 8 s | 1.7 s, 20 s |

The builds differ by more than the links' changes. While one origin is down, from 30 to 210 s, the other can send only 58 MB/s, and did.

### What stands in the way now

**The model is 7% early behind cards and 14% behind dropping caps, so the aim of 5% is still missed.**

- **Links set the finish, and carry more than they must.** The bound counts 38 GB. Blocks and descriptions make that 47 in the model, which lends 1.3 more. Real leaders lent 4 and 9, and plain TCP gets only 90% of these links.
- **They still dip while the caches are fullest.** Behind cards, origins sent about 50 MB/s in the sixth and seventh minutes, with both up, where the links could take 82. The cause was [the election](idle-links-after-an-election.md), and is mended.
- **Outputs made during a cut take as long as before to drain, or longer** (5321). The region's way out is full for those minutes, and new outputs now go first. Many also [crossed twice](parked-outputs.md), which is mended.

These two nights and the two on 27 machines took 424 core-hours.

## The third copy, in the model

The model kept two copies of an output. It now sends the third over the link where a region has two stores. That costs the real night nothing, since its outputs are delivered and [cross once for both](bugs/5101-repair-storm.md).
In `skims`, on four seeds, commits ended 0.006 later, but deliveries at 2.09 times their bound and not 1.09, since the planner took such a region to keep its outputs. The planner now prices that copy.

## The 22% was a starved machine, and no regression

Each replay had a machine of eight cores to itself: `replay` of `real-night --scale 0.1 --data 0.25`, with the released 0.8.0 and with `778eda0c`. None broke a promise.

| Seed, length | Model | 0.8.0 | `778eda0c` |
|---|---|---|---|
| 68207, 0.6 | 3.44 | 3.89 | 3.87 |
| 68208, 0.6 | 3.36 | 3.72 | 6.57, on a machine that its host starved: sleepers woke 377 ms late |
| 68209, 0.6 | 3.44 | 3.71 | 3.84 |
| 68210, 0.6 | 3.40 | 4.14 | 4.11 |
| 68207, 1 | 3.56 | 3.84 | 3.81 |
| 68208, 1 | 3.71 | 3.87 | 4.04 |

Over the five sound pairs the new build took 1.1% longer than 0.8.0, which is within the noise. The model was 12% early for both at the short length, and 7% at the usual one. So the shortened night explains about five points of the earlier 22%,
and the crowded machine about ten. We had suspected the third copy of outputs, wrongly: a grid on one machine keeps two.

## A fresh seed on 0.9: the questions, written before the runs

1. **What does a real night of 8,008 slots take on a seed that nothing was tuned on,** 77102, and does it pass the checker when its partition is made on time?
2. How much did the changes since `af7ddca3` gain on the old folder, 77101, behind the same cards?

The rig was that of the cards, on other machines: 104 with 512 cores. [`wire.py`](lossy-machines/wire.py) made the partition and the slow cache on the clock, within 0.1 s on most machines and 0.6 s on all. The slow store was left out, as before.
Half of the pilots' machines waited for their hosts over 15% of the time in the first night, and four for 53 to 61%.

### Seed 77102, on `d9746009`

78228 jobs on 8008 slots took 845 s, which stands for 14.1 h: **1.73 times the limit** of 489 s.
The limit is the longest of these: cold bytes over the links 1.00, work over the cores 0.84, the last long job 0.67, bytes out of the caches 0.64, bytes over the sites' links 0.64, work over the GPUs 0.55, cold bytes out of the origins 0.34.
Times without a unit are over the limit.

| Phase | Machines | Half had finished | 90% | The last | Long tail | Half of it was done | 90% of it |
|---|---|---|---|---|---|---|---|
| Cold data over the links (regions) | 7 | 1.37 | 1.37 | 1.37 | 0.00 | 0.77 | 1.26 |
| Computing (pilots) | 1373 | 1.18 | 1.36 | 1.73 | 0.36 | 0.70 | 1.07 |
| Uploads (pilots) | 1373 | 1.14 | 1.37 | 1.73 | 0.36 | 0.69 | 0.99 |
| Deliveries (regions) | 7 | 1.66 | 1.73 | 1.73 | 0.00 | 0.70 | 1.05 |

| Slot time | Up to the 90%, at 1.36 | In the tail |
|---|---|---|
| Computing | 59.7% | 0.2% |
| Computing what was then lost | 3.5% | 0.1% |
| Starting | 2.0% | 0.0% |
| On disk | 1.7% | 0.0% |
| Reading from a cache, over the site's link | 12.1% | 0.0% |
| Waiting for the region's link | 0.0% | 0.0% |
| Waiting for an origin | 0.1% | 0.0% |
| Empty: data is elsewhere, and the link is full | 5.0% | 0.0% |
| Empty: data is elsewhere, and the link has room | 0.1% | 0.0% |
| Empty: a queued job could run here | 0.9% | 0.0% |
| Empty: no queued job fits | 0.1% | 0.0% |
| Empty: no job | 14.8% | 99.7% |
| Sending outputs, beside the rest | 6.6% | 0.0% |

| Last jobs | Ended | Submitted | Queued | Data | Work | Slow machine | Lost | Upload | Usual work | Interrupted | Why |
|---|---|---|---|---|---|---|---|---|---|---|---|
| t826-j25 (unsaved, 1 cores, r3) | 1.73 | 0.00 | 0.01 | 0.18 | 0.74 | 0.06 | 0.75 | 0.00 | 0.74 | lost | a fault |
| t793-j34 (unsaved, 1 cores, r0) | 1.69 | 0.00 | 0.07 | 0.06 | 0.74 | 0.12 | 0.71 | 0.00 | 0.74 | lost | a fault |
| t826-j46 (unsaved, 1 cores, r3) | 1.68 | 0.00 | 0.01 | 0.17 | 0.74 | 0.03 | 0.75 | 0.00 | 0.74 | lost | a fault |
| t826-j23 (unsaved, 1 cores, r6) | 1.67 | 0.00 | 0.01 | 0.15 | 0.74 | 0.03 | 0.75 | 0.00 | 0.74 | lost | a fault |
| t826-j29 (unsaved, 1 cores, r2) | 1.65 | 0.00 | 0.01 | 0.17 | 0.74 | -0.01 | 0.75 | -0.00 | 0.74 | lost, stopped | a fault |
| t826-j48 (unsaved, 1 cores, r6) | 1.64 | 0.00 | 0.01 | 0.16 | 0.74 | -0.01 | 0.74 | 0.00 | 0.74 | lost | a fault |
| t826-j17 (unsaved, 1 cores, r2) | 1.62 | 0.00 | 0.01 | 0.16 | 0.66 | -0.07 | 0.87 | -0.00 | 0.74 | lost, stopped | a fault |
| t826-j47 (unsaved, 1 cores, r2) | 1.60 | 0.00 | 0.01 | 0.17 | 0.74 | -0.07 | 0.76 | 0.00 | 0.74 | lost, stopped | a fault |
| t1302-j4 (unsaved, 1 cores, r4) | 1.58 | 0.00 | 0.00 | 0.07 | 0.74 | -0.15 | 0.93 | 0.00 | 0.74 | lost, stopped | a fault |
| t826-j45 (unsaved, 1 cores, r3) | 1.58 | 0.00 | 0.01 | 0.16 | 0.74 | -0.07 | 0.75 | 0.00 | 0.74 | lost | a fault |

| Request | How many | Typical | Slowest 1% |
|---|---|---|---|
| Match: from a program's end to its pilot's next binding | 43188 | 0.261 s | 24.682 s |
| First block: from a binding until its program computes | 142829 | 0.649 s | 23.361 s |
| Commit: from a program's end until its output is committed | 78228 | 0.064 s | 151.562 s |

**It passed the checker,** with all 78,228 outputs fetched and right. It excused 43 of 2,234 interruptions, warned of 194 core-seconds for 5320, and found four machines short of cores.
The model of that build gives 1.54, with `--as-replayed --goodput 0.9`. Its cold data ends at 1.33, against 1.37 here, and one job makes its tail. The model of `1ee7acdb` gives 1.38.

**All but 29 jobs had committed at 1.39. The rest were mostly six-hour jobs that cannot save, and that the leader gave up while their pilots lived.** Of the last 30, 25 had lost an attempt so. The other jobs had ended by 1.46.

| Pilots that no event touched were taken for silent | Attempts | Likely cause |
|---|---|---|
| One machine's at a time, mostly on the starved machines. One such moment, at 437 s, set the finish. | About 1,750 | The machine stood still for longer than the replay's lease of 2 s. We did not record such pauses. A real lease is 60 s. |
| All 86 of the region that had been cut off, 6.5 s **after** the cut had ended | 319, and 83 in the next night | A bug, 5643 |

**5643 is not fixed.** Those pilots were in touch with their relays throughout, and one had already finished its job. From the first word of any relay, `hopeUntil` and `hasSpoken` in `dispatch/returns.go` allow one lease for all of a region's pilots to be heard.
But relays first return all that they saw during the cut, over a thin link, and these two rules ignore the clock that holds other leases until relays have vouched. That is from reading the code; we have no trace of the relays' messages and no test.
The rule should be that a region has spoken once each of its relays has accounted for the time since it came back. It costs only time, and a lease of 60 s should make it rarer.

### Seed 77101 again, on `1ee7acdb`

This build also insures long jobs that cannot save.

77453 jobs on 8008 slots took 745 s, which stands for 12.4 h: **1.52 times the limit** of 490 s.
The limit is the longest of these: cold bytes over the links 1.00, work over the cores 0.82, the last long job 0.68, work over the GPUs 0.57, cold bytes out of the origins 0.57, bytes out of the caches 0.52, bytes over the sites' links 0.52.
Times without a unit are over the limit.

| Phase | Machines | Half had finished | 90% | The last | Long tail | Half of it was done | 90% of it |
|---|---|---|---|---|---|---|---|
| Cold data over the links (regions) | 7 | 1.41 | 1.41 | 1.41 | 0.00 | 0.80 | 1.29 |
| Computing (pilots) | 1398 | 1.32 | 1.39 | 1.52 | 0.13 | 0.71 | 1.08 |
| Uploads (pilots) | 1398 | 1.21 | 1.39 | 1.52 | 0.13 | 0.58 | 1.01 |
| Deliveries (regions) | 7 | 1.42 | 1.52 | 1.52 | 0.00 | 0.60 | 1.01 |

| Slot time | Up to the 90%, at 1.39 | In the tail |
|---|---|---|
| Computing | 57.8% | 0.1% |
| Computing what was then lost | 3.9% | 0.0% |
| Starting | 1.7% | 0.0% |
| On disk | 1.3% | 0.0% |
| Reading from a cache, over the site's link | 12.8% | 0.0% |
| Waiting for the region's link | 0.0% | 0.0% |
| Waiting for an origin | 0.0% | 0.0% |
| Empty: data is elsewhere, and the link is full | 5.7% | 0.1% |
| Empty: data is elsewhere, and the link has room | 0.2% | 0.1% |
| Empty: a queued job could run here | 0.9% | 0.0% |
| Empty: no queued job fits | 0.1% | 0.0% |
| Empty: no job | 15.5% | 99.7% |
| Sending outputs, beside the rest | 8.0% | 0.1% |

| Last jobs | Ended | Submitted | Queued | Data | Work | Slow machine | Lost | Upload | Usual work | Interrupted | Why |
|---|---|---|---|---|---|---|---|---|---|---|---|
| t564-j53 (unsaved, 1 cores, r0) | 1.52 | 0.00 | 0.08 | 0.07 | 0.74 | 0.10 | 0.54 | 0.00 | 0.61 | lost | a fault |
| t304-j76 (saves, 1 cores, r1) | 1.51 | 0.00 | 0.84 | 0.10 | 0.56 | 0.00 | 0.01 | 0.00 | 0.09 | failed | more work |
| t1031-j2 (unsaved, 1 cores, r0) | 1.46 | 0.00 | 0.07 | 0.08 | 0.74 | 0.16 | 0.41 | 0.00 | 0.74 | lost | a fault |
| t879-j9 (unsaved, 1 cores, r1) | 1.43 | 0.00 | 0.93 | 0.02 | 0.36 | 0.01 | 0.10 | 0.00 | 0.02 | lost | more work |
| t457-j18 (steps, 1 cores, r1) | 1.42 | 0.25 | 1.15 | 0.00 | 0.01 | -0.00 | 0.00 | -0.00 | 0.01 |  | waiting in the queue |
| t457-j26 (steps, 1 cores, r2) | 1.42 | 0.25 | 1.16 | 0.00 | 0.01 | -0.00 | 0.00 | 0.00 | 0.01 |  | waiting in the queue |
| t457-j11 (steps, 1 cores, r1) | 1.42 | 0.25 | 1.16 | 0.00 | 0.00 | -0.00 | 0.00 | 0.00 | 0.01 |  | waiting in the queue |
| t457-j39 (steps, 1 cores, r3) | 1.42 | 0.25 | 1.15 | 0.00 | 0.01 | -0.00 | 0.00 | -0.00 | 0.01 |  | waiting in the queue |
| t457-j2 (steps, 1 cores, r3) | 1.41 | 0.25 | 1.16 | 0.00 | 0.01 | -0.00 | 0.00 | 0.00 | 0.01 |  | waiting in the queue |
| t678-j17 (steps, 1 cores, r0) | 1.41 | 0.51 | 0.89 | 0.00 | 0.01 | -0.00 | 0.00 | 0.00 | 0.01 |  | waiting in the queue |

| Request | How many | Typical | Slowest 1% |
|---|---|---|---|
| Match: from a program's end to its pilot's next binding | 44009 | 1.157 s | 28.923 s |
| First block: from a binding until its program computes | 139630 | 0.611 s | 26.455 s |
| Commit: from a program's end until its output is committed | 77453 | 0.035 s | 161.090 s |

**The checker's verdict was a failure, because our set-up broke its last look.** We had left the first night's results on the users' machine. Its disk filled 18 s after the night had ended, and the history stops there.
So the checker reports 1,989 tasks and 68,587 outputs as missing, their delivered copies as unmatched, and eight attempts as not on record. Those attempts' task was last listed during the cut. There was no time to run it again.
All 77,453 jobs had committed, and 76,473 were delivered. The 26,607 outputs that had been fetched were right, and equal to their delivered copies where they had any. **The other 50,846 were not checked.** It found no violation of P4 or P6.

| One run each | 77101 on `af7ddca3` | 77101 on `1ee7acdb` | 77102 on `d9746009` |
|---|---|---|---|
| Finish | 1.45 | **1.52** | **1.73** |
| The model of that build | 1.35 | 1.37 | 1.54 |
| The last cold data | 1.43 | 1.41 | 1.37 |
| Nine tenths of the work | 1.06 | 1.08 | 1.07 |
| Computing what was then lost | 2.6% | 3.9% | 3.5% |
| Commits of outputs made during the cut, after it: half, and 90% | 97 s, 319 s | 55 s, 325 s | 62 s, 109 s |

**The old folder shows no gain.** Four jobs ended after 1.42, and two of the last thirty had been given up while their pilots lived. One run cannot tell 1.45 from 1.52.
The links no longer dip after the election: in its first eleven minutes the regions took in 59 to 87 MB/s, of 91. The model is 10 and 11% early, so its aim of 5% is still missed.
A typical match took 0.26 and 1.16 s, against 0.03 before, though little slot time was empty for it. We did not find out why then. It was [most likely the clocks](tail-on-machines.md#1-slow-matches-were-mostly-clocks).

These two nights and [the smaller runs](lossy-machines.md) took 471 core-hours.

## 8,008 real slots, on `98a709e5`

This is seed 77102 again. [The rig, the checker's verdict and the comparison](tail-on-machines.md#2-the-real-night-has-no-tail) are told apart.

78228 jobs on 8008 slots took 701 s, which stands for 11.7 h: **1.43 times the limit** of 489 s.
The limit is the longest of these: cold bytes over the links 1.00, work over the cores 0.84, the last long job 0.67, bytes out of the caches 0.64, bytes over the sites' links 0.64, work over the GPUs 0.55, cold bytes out of the origins 0.34.
Times without a unit are over the limit.

| Phase | Machines | Half had finished | 90% | The last | Long tail | Half of it was done | 90% of it |
|---|---|---|---|---|---|---|---|
| Cold data over the links (regions) | 7 | 1.42 | 1.43 | 1.43 | 0.00 | 0.78 | 1.31 |
| Computing (pilots) | 1374 | 1.38 | 1.40 | 1.43 | 0.03 | 0.70 | 1.06 |
| Uploads (pilots) | 1374 | 1.26 | 1.39 | 1.43 | 0.04 | 0.65 | 0.95 |
| Deliveries (regions) | 7 | 1.43 | 1.43 | 1.43 | 0.00 | 0.69 | 1.15 |

| Slot time | Up to the 90%, at 1.40 | In the tail |
|---|---|---|
| Computing | 57.9% | 0.7% |
| Computing what was then lost | 4.0% | 0.0% |
| Starting | 1.1% | 0.0% |
| On disk | 0.7% | 0.0% |
| Reading from a cache, over the site's link | 11.6% | 0.4% |
| Waiting for the region's link | 0.0% | 0.0% |
| Waiting for an origin | 0.0% | 0.0% |
| Empty: data is elsewhere, and the link is full | 7.0% | 0.6% |
| Empty: data is elsewhere, and the link has room | 0.5% | 0.0% |
| Empty: a queued job could run here | 0.9% | 0.0% |
| Empty: no queued job fits | 0.1% | 0.0% |
| Empty: no job | 16.3% | 98.2% |
| Sending outputs, beside the rest | 5.9% | 0.0% |

| Last jobs | Ended | Submitted | Queued | Data | Work | Slow machine | Lost | Upload | Usual work | Interrupted | Why |
|---|---|---|---|---|---|---|---|---|---|---|---|
| t575-j2 (steps, 1 cores, r1) | 1.43 | 0.32 | 1.10 | 0.00 | 0.02 | -0.00 | 0.00 | 0.00 | 0.01 |  | waiting in the queue |
| t1066-j33 (steps, 1 cores, r0) | 1.43 | 0.33 | 1.06 | 0.04 | 0.01 | -0.00 | 0.00 | 0.00 | 0.01 |  | waiting in the queue |
| t1061-j21 (steps, 1 cores, r0) | 1.43 | 0.00 | 1.42 | 0.00 | 0.01 | -0.00 | 0.00 | 0.00 | 0.00 |  | waiting in the queue |
| t1061-j2 (steps, 1 cores, r0) | 1.43 | 0.00 | 1.41 | 0.02 | 0.00 | -0.00 | 0.00 | 0.00 | 0.00 |  | waiting in the queue |
| t1066-j19 (steps, 1 cores, r0) | 1.43 | 0.33 | 1.08 | 0.02 | 0.00 | -0.00 | 0.00 | 0.00 | 0.01 | stopped | waiting in the queue |
| t1061-j12 (steps, 1 cores, r0) | 1.43 | 0.00 | 1.42 | 0.01 | 0.00 | -0.00 | 0.00 | 0.00 | 0.00 |  | waiting in the queue |
| t1066-j11 (steps, 1 cores, r0) | 1.43 | 0.33 | 1.06 | 0.04 | 0.00 | 0.00 | 0.00 | 0.00 | 0.01 | stopped | waiting in the queue |
| t1066-j1 (steps, 1 cores, r2) | 1.43 | 0.33 | 1.07 | 0.00 | 0.04 | -0.01 | 0.00 | 0.00 | 0.01 |  | waiting in the queue |
| t1066-j14 (steps, 1 cores, r0) | 1.43 | 0.33 | 1.07 | 0.03 | 0.00 | 0.00 | 0.00 | 0.00 | 0.01 | stopped | waiting in the queue |
| t1066-j24 (steps, 1 cores, r2) | 1.43 | 0.33 | 1.08 | 0.00 | 0.02 | -0.00 | 0.00 | 0.00 | 0.01 | failed | waiting in the queue |

| Request | How many | Typical | Slowest 1% |
|---|---|---|---|
| Match: from a program's end to its pilot's next binding | 42085 | 0.015 s | 1.076 s |
| First block: from a binding until its program computes | 140670 | 0.540 s | 23.986 s |
| Commit: from a program's end until its output is committed | 78228 | 0.069 s | 143.513 s |

**Slots waited for the links, and nothing came after those.** They carried 54 GB where the bound counts 38, which alone is 1.40 times the bound. Origins sent 50 of that, since these small files are fetched in whole blocks, and regions lent each other the rest.

## The full size, on `98a709e5`

This is `simulate real-night --full-size --seeds 900501 --last 200`, on a seed that nothing was tuned on. It took 57 minutes on a quiet machine, and about 20 GB. Later commits changed the planner only by one more check of tags, and by a question that it never asks itself.

4941906 jobs on 499984 slots took 42659 s, which stands for 11.8 h: **1.47 times the limit** of 29074 s.
The limit is the longest of these: cold bytes over the links 1.00, work over the cores 0.85, the last long job 0.70, bytes out of the caches 0.65, bytes over the sites' links 0.65, work over the GPUs 0.55, cold bytes out of the origins 0.35.
Times without a unit are over the limit.

| Phase | Machines | Half had finished | 90% | The last | Long tail | Half of it was done | 90% of it |
|---|---|---|---|---|---|---|---|
| Cold data over the links (regions) | 20 | 1.15 | 1.16 | 1.22 | 0.06 | 0.59 | 1.04 |
| Computing (pilots) | 15836 | 1.03 | 1.13 | 1.47 | 0.33 | 0.62 | 0.96 |
| Uploads (pilots) | 15836 | 0.99 | 1.10 | 1.47 | 0.37 | 0.49 | 0.90 |
| Deliveries (regions) | 16 | 1.25 | 1.36 | 1.47 | 0.10 | 0.53 | 0.96 |

| Slot time | Up to the 90%, at 1.13 | In the tail |
|---|---|---|
| Computing | 75.1% | 0.1% |
| Computing what was then lost | 2.7% | 0.0% |
| Starting | 0.7% | 0.0% |
| On disk | 0.0% | 0.0% |
| Reading from a cache, over the site's link | 6.5% | 0.0% |
| Waiting for the region's link | 0.0% | 0.0% |
| Waiting for an origin | 0.0% | 0.0% |
| Empty: data is elsewhere, and the link is full | 2.7% | 0.0% |
| Empty: data is elsewhere, and the link has room | 0.0% | 0.0% |
| Empty: a queued job could run here | 0.3% | 0.0% |
| Empty: no queued job fits | 0.0% | 0.0% |
| Empty: no job | 12.0% | 99.8% |
| Sending outputs, beside the rest | 1.6% | 0.0% |

| Last jobs | Ended | Submitted | Queued | Data | Work | Slow machine | Lost | Upload | Usual work | Interrupted | Why |
|---|---|---|---|---|---|---|---|---|---|---|---|
| t1509-j119 (unsaved, 1 cores, r18) | 1.47 | 0.00 | 0.50 | 0.05 | 0.38 | -0.13 | 0.66 | 0.00 | 0.25 | program | a fault |
| t7607-j11 (images, 1 cores, r15) | 1.38 | 0.00 | 0.45 | 0.02 | 0.74 | 0.16 | 0.00 | 0.00 | 0.74 | stopped | waiting in the queue |
| t5803-j120 (unsaved, 1 cores, r1) | 1.36 | 0.00 | 0.11 | 0.05 | 0.74 | 0.15 | 0.31 | 0.00 | 0.74 | outrun | a fault |
| t11558-j1181 (images, 1 cores, r6) | 1.36 | 0.00 | 0.23 | 0.00 | 0.74 | 0.02 | 0.37 | 0.00 | 0.13 | lost | more work |
| t7607-j21 (images, 1 cores, r15) | 1.34 | 0.00 | 0.35 | 0.04 | 0.74 | 0.20 | 0.00 | 0.00 | 0.74 | stopped | a slower machine |
| t11558-j540 (images, 1 cores, r6) | 1.34 | 0.00 | 0.22 | 0.00 | 0.74 | 0.01 | 0.36 | 0.00 | 0.13 | lost | more work |
| t5803-j119 (unsaved, 1 cores, r1) | 1.34 | 0.00 | 0.11 | 0.06 | 0.74 | 0.13 | 0.30 | 0.00 | 0.74 | outrun | a fault |
| t5803-j44 (unsaved, 1 cores, r1) | 1.33 | 0.00 | 0.11 | 0.03 | 0.74 | 0.19 | 0.26 | 0.00 | 0.74 | outrun | a fault |
| t11558-j2067 (images, 1 cores, r6) | 1.33 | 0.00 | 0.23 | 0.00 | 0.74 | -0.02 | 0.36 | 0.00 | 0.13 | lost | more work |
| t11558-j1799 (images, 1 cores, r6) | 1.31 | 0.00 | 0.25 | 0.00 | 0.74 | -0.05 | 0.36 | 0.00 | 0.13 | lost | more work |

| Request | How many | Typical | Slowest 1% |
|---|---|---|---|
| Match: from a program's end to its pilot's next binding | 3536385 | 0.000 s | 0.000 s |
| First block: from a binding until its program computes | 8315680 | 16.174 s | 1499.532 s |
| Commit: from a program's end until its output is committed | 4941906 | 2.311 s | 13.863 s |

| Cause | Kind | Of the last jobs | After 1.2 | Their time beyond it | Nights that it ended | The latest |
|---|---|---|---|---|---|---|
| lost work | unsaved | 34.0 | 22.0 | 1.80 | 1 | 1.47 |
| lost work | images | 50.0 | 25.0 | 1.63 | 0 | 1.36 |
| a late start | images | 25.0 | 14.0 | 0.59 | 0 | 1.38 |
| a late start | unsaved | 6.0 | 5.0 | 0.18 | 0 | 1.27 |
| its last steps | steps | 83.0 | 14.0 | 0.18 | 0 | 1.24 |
| slow reads | images | 1.0 | 1.0 | 0.07 | 0 | 1.27 |
| a slow machine | images | 1.0 | 0.0 | 0.00 | 0 | 1.19 |

**The aim of 1.25 is missed, and the tail is no shorter than 0.9's.** The last table sorts the last 200 jobs by cause. Only 33 jobs of five million ended after 1.25, and two faults made most of them.

| Jobs after 1.25 | What happened | What stands in the way |
|---|---|---|
| 13 | A region was cut off in mid-night. Its six-hour jobs were raced afresh elsewhere, and at 0.46 the attempts behind the cut, which had done 0.3 to 0.46, were ended as outrun. | By the code, the planner told them to stop, which the model does even across a cut. We did not trace why it preferred racers that had only just begun, or what real processes would do. It is the first thing to look at. |
| 14 | A steady site went down, for 11 of them at 0.55. They began again from nothing, though most had images. | The model gives each site its own class of machine. Those 11 were of one task, whose usual job takes 0.13. A job of 0.74 that begins at 0.59 cannot end before 1.25 on a machine of under 1.12. |
| 3 | They started late. The worst was moved six times between slow machines of one site, to which its image probably tied it. | [Racing afresh](bugs/5600-image-ties-a-job-to-a-slow-machine.md) did not begin for it. |
| 2 | The scenario had their programs crash. The night's last job crashed twice, each time at its very end. | No planner could foresee the crashes. But its racer was stopped at 1.14, with 0.36 of 0.38 done. |
| 1 | It lost work in another way. | Not traced. |

The last region's link also ended at 1.22, where 0.9's ended at 1.12 to 1.18. So even with no late job, this night would only just have met the aim.

### One seed, before and after

Seed 900402 had been seen before, but nothing was tuned on it. Each column is one night.

| | `99760149`, before 0.9.0 | `b937461d`, with the three rules | `98a709e5` |
|---|---|---|---|
| Finish | 1.43 | 1.40 | 1.38 |
| The links' end: half of the regions, and the last | 1.11, 1.12 | 1.14, 1.21 | 1.15, 1.21 |
| Nine pilots in ten had finished | 1.09 | 1.12 | 1.13 |
| Jobs after 1.25 | Not counted | 52 | 32 |
| Medium tasks | 2.6 | 2.7 | 2.7 |

One night cannot resolve these finishes. But the links end later, and that came [with the three rules](three-rules.md) or the other changes before `b937461d`, and not with the work on the tail.
Of the 32 latest jobs, 24 lost their work with one of four sites, and five started late. Lost work of jobs with images made 2.84 of the last 200 jobs' 4.44 beyond 1.2.
