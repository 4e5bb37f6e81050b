# Where the time goes

`tessbench simulate --table`, `replay` and `check` print these tables by one piece of code, `internal/bench/spent`. The model counts every slot 200 times in each bound. A replay uses what programs
report, senders' logs and the grid's records. A pilot has finished when its last program ends, and those that had left by the end do not count. Uploads hold no slot, so sending overlaps the other uses.
The model has no disks. The limit is [the bound](bounds.md), which no scheduler can beat even if it knows the future.

## The full size, in the model

Only the model reaches 500,000 slots. This is `simulate real-night --full-size --seeds 77001 --table`, with the planner of `778eda0c` and with origins' trees made by day, which that product did not do. It took an hour.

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

## The questions for many machines, written before the runs

One machine replays about 1,100 slots, and only saturated. The model is the only thing that has run `real-night` at a size where its links, and not a few jobs, set the finish.

1. **Where does the time of a real night of 8,000 slots go,** with real round trips, lost packets, and links, archives, caches and sites held to their rates?
2. **What do real machines pay there that the model does not?** On one saturated machine it ended 22% too soon, and that could not tell a slow product from a starved harness.
3. Does every promise hold at that size, with the night's crashes, which had never been spread?

About 530 cores answer them, at 20 ms of CPU for each slot-second with twice that to spare. A rehearsal of 400 slots on a dozen machines comes first.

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
