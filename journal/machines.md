# Separate machines against virtual time

**Problem.** On 449 machines, release 0.4 took 1.41 times its bound where virtual time said 1.18. The aim was to find that gap and halve it. **It was not halved:** on 1,000 machines, with pieces, the night took 1.48
against 1.24 (`0e83c99`; the method is [below](#method)). On 256, with the present planner, it took 1.255 against 1.122 (`ba1afbb`): a gap of 0.13, where the aim was 0.115.
Each ran once, and they differ in size, seed, data per slot and faults, so this is not a comparison of the builds.

## On 1,000 machines, with an earlier planner

Two causes were known and were mended beforehand: staging that left half of a 150 ms link idle, and a slow source that held a whole link ([the link's window](link-window.md)). Links were now 67 to 80% busy over the night.

| Where the 70 s went | Slot-seconds | About, over 5,200 slots |
|---|---|---|
| The last 13 jobs. The very last could not be cut and computes for 91 s, a third of the bound; it was submitted at 50 s and first bound at 325 s. Virtual time has a tail too, so this is an upper bound | | 35 s |
| Bound and waiting for data, which is 0.01% in virtual time | 52,000 | 10 s |
| Starting and ending a binding, which virtual time does not model | 38,000 | 7 s |
| Work done again | 17,000 | 3 s |
| The rest: the servers' faults and the region's partition, which the model leaves out, are the likely cause. Not separated | | 15 s |

A rehearsal on 50 one-core machines, with an earlier planner, had no violation in 1,677 commits and 3,895 pieces, and took 1.35 against 1.26. A binding cost about 0.8 s there, and a job had 3.35 of them.
Pieces multiply that cost, and a replay exaggerates it: its jobs are a hundred times shorter than real ones, and its round trips are not.

**Wrong guess:** that the two weaknesses of the links were most of the gap. Mending them left it as large.

**Not tried:** finding why that long job was not started earlier, fetching the next job's input while a slot computes, and charging a binding's round trips in the model, so that the planner cuts less where they matter.

## On 256 machines, with the present planner

The night took 362 s, against 324 s in virtual time. Links were 74 to 93% busy, and no machine was a bottleneck. `--data` was 0.5 and not 0.15, which at this size would have left links of 2.3 Mb/s.

| Where the 38 s went | Slot-seconds: real; virtual | About, over 1,090 slots |
|---|---|---|
| Bound and waiting to start or to read | 12,600; 60 | 11.5 s |
| Starting and ending a binding, of which there were 20,570 against 16,541. An upper bound, since it counts uploads, which [cost the slot nothing](turnover.md) | 9,300; 0 | 8.5 s |
| The last ten jobs, which took 7.6 s against 2.8 | | 5 s |
| Work done again | 4,900; 2,300 | 2.5 s |
| The rest is idle slots. The region that was cut off, 100 slots for 42 s, explains 4 s at most. The remainder was not separated | | 11 s |

**Nearly half of the waiting, 5,900 slot-seconds, was in the region whose cache lost power for 13 s.** Its link carried 9 to 10 MB every 10 s, which is its full rate, until the end of the night. Waits that began there
within 4 s of the cut lasted up to 121 s, and some that began a minute later still lasted 76 to 92 s. One file of 27 blocks took 87 s to arrive, at first a block every 9 s. Why jobs were still bound there ahead of their data
was not traced. The region whose cache lost its disk waited 1,850 slot-seconds. Jobs that resumed from the region that was cut off waited 1,150, many of them 20 s each, for saves that they could not reach.

| The last jobs | Ended | Why |
|---|---|---|
| 32 s of steps, submitted at 78 s | 362 s | First bound at 328 s. Its pilot was killed, and the remaining 20 s ran from 341 s in one piece, though slots were idle from about 350 s. |
| 40 s of steps, submitted at 0 | 362 s | Bound at 246 s in the region with the full link, and waited from 262 to 338 s for its second input, the file above. Its pilot was killed meanwhile, and it was bound in that region again. Its last 24 s ran in one piece too. |
| 83 s that cannot be cut, estimated at 60 | 359 s | Submitted at 130 s and bound at 275 s. |
| All others | By 355.5 s | The next five were each cut into five or more pieces. |

The last run's tail of 35 s did not recur. Both of the last two jobs were second attempts that were never cut; whether that is a rule or chance was not looked into.

**One run cannot settle a gap of this size.** Virtual time is itself sensitive: with the model's latency at 49, 50, 51 and 52 ms, this folder takes 1.19, 1.12, 1.11 and 1.13. The gap is quoted against the default, 50 ms.
With the cache's 13 s outage and the partition of the region's pilots added to the folder, the four take 1.24, 1.14, 1.12 and 1.13, and stalls stay under 0.05%. So the model does not reproduce the waiting even when given those faults.

**The checker must be told a partition's real times.** The scenario cuts the region off for 14 s from 202 s; the real cut lasted from 205 to 247 s. Given only the former, it found no violation, and warned that 18
interruptions cost more than one save. All were in that region, and were bound elsewhere during the cut. Given the real times as well, it excused them.

**Next to try:** finding why a region with a queue on its link gets jobs whose inputs are not there, and moving a job that has waited longer than a restart elsewhere would take. The real analysis was not repeated.

## Earlier runs, of release 0.4

One run of each size, with nothing divisible. Paths between regions were shaped to 6.9 Mb/s, and single pilots were not cut off.

| Machines | 79 | 227 | 449 |
|---|---|---|---|
| Commit | `af142a0` | `dae6f1b` | `ecff71d` |
| Seed; `--scale`, `--length`, `--data` | 401; 0.5, 1.5, 1 | 402; 1, 2, 0.5 | 403; 2.2, 2, 0.5 |
| Slots; a region's link to the centre | 500; 6.9 Mb/s | 1,006; 6.9 Mb/s | 2,200; 15 Mb/s |
| **Violations of P1 to P6** | **0** | **0** | **0** |
| Jobs committed once, with the right result; broken programs failed | 3,535; 18 | 6,855; 39 | 15,777; 102 |
| Interruptions; stale results rejected; tries used | 307; 2; 0 | 527; 20; 0 | 1,153; 101; 0 |
| Time to finish; over the lower bound | 310 s; 1.44 | 395 s; 1.39 | 405 s; 1.41 |
| The same folder in virtual time, without the servers' faults | 1.28 | 1.23 | 1.18 |
| Bound slot time stalled | 3.7% | 3.0% | 2.0% |
| Worst region's origin bytes over distinct bytes, with its cache's fault | 1.10 | 1.23 | 1.17 |
| Save intervals redone per interruption: mean, p99 | 0.13, 0.85 | 0.19, 0.92 | 0.20, 0.94 |
| From a program's end to its pilot's next binding: median, p90 | 0.08, 6.7 s | 0.14, 6.6 s | 0.14, 0.41 s |
| The same at p99, which is the new region waiting for data | 18 s | 25 s | 17 s |
| Longest gap in commits after losing a leader | 0.9 s | 1.8 s | 0.9 s |

| Role, on 449 machines | CPU seconds, all nodes | Largest resident memory |
|---|---|---|
| matchmakers | 690 | 283 MB |
| relays | 320 | 64 MB |
| caches | 1,060 | 195 MB |
| origins | 58 | 76 MB |
| stores | 140 | 124 MB |
| pilots, with their jobs | 2,790 | 49 MB |

CPU includes warming the caches. It lacks the time before their power cuts of one store, one cache and one origin, and that of the first leader afterwards.

### A power cut on all the matchmakers

Commit `44c70ed` ran once on 27 two-core machines (seed 701, `--scale 0.25 --length 1.5 --regions 4`, round trips of 20 to 100 ms). **All five matchmakers lost power together for 15 s**; so, at other times,
did a store, a cache with a relay, and an origin. A leader was killed, a cache lost its disk, a region was cut off, and two matchmakers and a store could send nothing for 10 s.
There was no violation of P1 to P6 in 1,592 commits and 144 interruptions, and no try was used. Commits paused for 17 s across the power cut, and the night took 1.46 times its bound.

### Wrong clocks, slow disks, and power cuts on filling caches

Commit `fc16a66` ran once on 27 two-core machines (seed 9101, `--scale 0.25 --length 2.5 --regions 4`, round trips of 20 to 100 ms, a lease of 2 s). There was **no violation of P1 to P6** in 1,850 commits and 185
interruptions, and no try was used. All 24 stale results were rejected. The night took 1.52 times its bound. The checker was told of the power cuts and partitions, and not of the clocks or disks, so those excused nothing.

| Fault | What it cost |
|---|---|
| Four power cuts on the caches of a region that was filling at its link's full rate. One took all three caches and both relays. | That region's origin bytes were 1.21 times its distinct bytes, against 1.00 to 1.01 elsewhere. No wrong result. |
| The leader's disk at 20 operations a second for 50 s; later all five matchmakers' for 30 s | No election. From a program's end to its commit took a median of 0.5 s, against 0.2 to 0.3, and 1.9 s at worst. |
| Clocks 3 hours ahead or behind, on the leader, on caches with relays, and on pilots, for 15 to 30 s | Nothing seen. |
| Clocks 2 days ahead or behind on caches, with and without relays; 2 days behind on pilots; 100 days ahead on the leader, and on a cache with a relay; each for 20 to 25 s | Nothing seen. Connections that were open stayed so; a longer fault or a restart would meet expired sessions and certificates. |
| The leader's clock 2 days behind, for 25 s | It issued sessions that had already expired. Four pilots that started meanwhile got no work until it was right. |
| One machine's pilots 100 days ahead, for 25 s | They refused the certificates of new connections. About 100 saves failed, and their busy slots fell from 29 to 16. |
| A power cut of 8 s on all five matchmakers | No commit for 9.4 s. |
| A killed leader, a wiped cache, a region cut off for 18 s, a power cut on a store with an origin, and two matchmakers and a store unable to send for 10 s | 56 attempts in the region that was cut off were lost. Three downloads timed out while the store could not send; those outputs were whole at the end. |

Sessions have since been dated by the voters' median clock, and a running process no longer refuses certificates because its clock jumped. Neither has been tried here.

## The two runs of 0.5 in full

### Method

`tessbench generate ordeal 8207 DIR --divisible 0.7 --scale 5.3 --regions 7 --length 2 --data 0.15`, spread as benchmarks describes: 35,031 jobs, and 1,209 pilots with 5,294 slots.
Five matchmakers, two origins, three stores and the users had a four-core machine each, at a central site. Each region was a site, with three or four such machines for its caches and relays. The pilots shared 966
one-core machines. Traffic went through tunnels, and the machines' speeds differ by up to two times.

The regions' round trips to the centre were 100, 20, 30, 150, 15, 60 and 90 ms, written into `topology.json` too. Each region's link to the centre was shaped to 10.9 Mb/s, and control messages shared it with data.
Pairs of regions were 40 ms apart, and only tess's own caps limited their rate.

These faults came on top of steady reclaims. After a power cut, a server was started again within 15 s.

| At | Fault |
|---|---|
| 29 s | An empty region with 40% of the slots joins; half the work is on one cold dataset. |
| 77 s | Power cut, dropping unsynced writes, on a store. |
| 101, 124 s | 30% of a site goes within a scaled minute: reclaimed, killed, paused or cut off pilot by pilot. The second site holds a fifth of all pilots. |
| 129 s | Power cut on the leader, at peak. |
| 144 s | The next leader is killed. |
| 158 s | A cache loses its disk. |
| 191 s | Power cut on another region's cache. |
| 205 to 245 s | A region is cut off. The cut and its end each took about 20 s to reach every machine. |
| 285 s | Power cut on an origin. |

### Results

One run, of a 0.5 build with an earlier planner. [The README](../README.md) has its plot.

| | |
|---|---|
| **Violations of P1 to P6** | **0** |
| Jobs committed once, with the right result; broken programs failed | 34,779; 252 |
| Jobs cut; their pieces | 11,600; 56,478 |
| Interruptions; stale results rejected; tries used | 3,000; 338; 0 |
| Time to finish; over the lower bound | 425 s; 1.48 |
| The same for all but the last 13 jobs | 390 s; 1.36 |
| The same folder in virtual time, without the servers' faults or the region's partition | 355 s; 1.24 |
| Bound slot time stalled | 3.4% |
| Bytes in over bytes read | 2.7% |
| Worst region's origin bytes over distinct bytes, with its cache's fault | 1.24 |
| Save intervals redone per interruption: mean, p99 | 0.64, 6.2 |
| From a program's end to its commit: median, p99 | 0.20, 1.0 s |
| Longest gap in commits after losing a leader | 1.3 s |

| Role | CPU seconds, all nodes | Largest resident memory |
|---|---|---|
| matchmakers | 1,200 | 627 MB |
| relays | 800 | 88 MB |
| caches | 2,290 | 302 MB |
| origins | 106 | 68 MB |
| stores | 410 | 175 MB |
| pilots, with their jobs | 12,470 | 59 MB |

CPU includes warming the caches. It lacks the time before their power cuts of the first leader, one store, one cache and one origin.

In the two regions whose caches failed, 2.2 MB and 0.1 MB were fetched again while a job that reads them was bound there, with no fault to explain it. The checker warns of it, though it is within its allowance. By the origins' logs, the returning cache and its stand-in each had those blocks queued for the link. A stand-in hands such runs back, which that build did not.

### A real analysis

`tess.map` ran once over four files of 2 GB, 150 ms from four pilots, and two of the pilots lost power. It took 97 s, and its histogram equalled that of four local processes, which took 135 s.
The region fetched 6.5 GB for 2 GB of columns. That run was before the planner's present rules for streaming jobs.

### On 256 machines

One run of `tessbench generate ordeal 8301 DIR --divisible 0.7 --scale 1.1 --regions 7 --length 2 --data 0.5`: 7,543 jobs, and 253 pilots with 1,100 slots on 222 one-core machines. Servers had two cores, and the
joining region's caches four. Links to the centre were 7.5 Mb/s. The round trips, the faults and their times were as above, but the region's cut and its end each took about 3 s.

| | |
|---|---|
| **Violations of P1 to P6** | **0** |
| Jobs committed once, with the right result; broken programs failed | 7,498; 45 |
| Jobs cut; their pieces | 2,823; 12,204 |
| Interruptions; stale results rejected; tries used | 547; 57; 0 |
| Time to finish; over the lower bound | 362 s; 1.25 |
| The same folder in virtual time, without the servers' faults or the region's partition | 324 s; 1.12 |
| Bound slot time stalled | 3.8% |
| Bytes in over bytes read | 2.6% |
| Worst region's origin bytes over distinct bytes, with its cache's fault | 1.15 |
| Save intervals redone per interruption: mean, p99 | 1.0, 16 |
| From a program's end to its commit: median, p99 | 0.17, 0.68 s |
| Longest gap in commits after losing a leader | 0.85 s |

Thirty interruptions cost more than one save, which the checker excuses where a fault has put the saves out of reach. At least 18 were in the region that was cut off, and those lost up to 39 s of work.
In the region whose cache lost power, the link stayed full to the end, and some bound jobs waited two minutes for an input.
