# Running the night on a real peer

## The problem

tess had been compared with its own `blind` and `warm-first` policies, and with other systems only on trivial jobs and warm reads. Nothing said whether its planner beats HTCondor and XCache,
run well, on the number that matters. A first harness in Python had four regions, no reclaims, and no saves or outputs for the peer. Over three seeds tess took 1.57 times the bound, and the peer
1.87 with data required where it lies, or 1.60 with new data placed too. That was no clear lead, on an easy problem: with four regions, each holds half of all data.

[A page beside the code](../internal/bench/peer.md) describes the harness that replaced it and what is still unfair. [A later entry](peer-twelve-nights.md) found faults in it that held the peer back, so the figures below are not to be quoted.

## One instrument

The peer writes a replay's history, with the same job program, witness and proxy, so the same checker recomputes every hash and every figure. That took two additions: the proxy forwards a port
for servers that know nothing of proxies, and a history can say that only its results are to be judged. HTCondor's daemons find each other by the addresses that they advertise, so their traffic cannot pass the proxy.
Outputs therefore go from the job to a storage server, over the link, and saves ride free.

## A fair clock

A scenario compresses 75 minutes into 18 s. HTCondor's timers count whole seconds, and `condor_submit` raises any lease to 20 s, which would stand for 80 minutes. A longer night would cure that, at a cost of hours for each figure.
Instead 70 lines of C, preloaded, run its clock ten times as fast. What that gains has not been measured: the one run without it died with its overloaded machine.

## Placing data

The first harness's rules fix a job's regions at submission. With twelve regions that fails: a region's share of the slots has nothing to do with its share of the wanted data, and slots move.
Reporting only that would have flattered tess, since an operator would add replication and edit waiting jobs. So `managed` does both.

It was tuned in a throwaway model around the real broker, with free starts and steps of a second. Mean finish over the bound on `night`, `stampede` and `reclaim-wave`, seeds 1 to 4, 500 slots:

| Rule | Finish |
|---|---|
| `local` | 3.10 |
| `placed` | 2.99 |
| `managed`, as first written | 1.55 |
| And a pilot is vacated for wide jobs that have waited a quarter of a job's length | 1.52 |
| And few regions count for three times as much against length | 1.50 |
| And a job with no home goes only where at most 1.1 times the least is missing, not 1.5 times (chosen) | 1.49 |

Each of these was tried alone against the row with 1.50, and was no better:

| Change | Finish |
|---|---|
| Vacating after a whole job's length | 1.55 |
| Few regions count 2.5 times as much again | 1.56 |
| A copy must gain nothing, or a whole job's length, instead of a quarter | 1.53, 1.53 |
| New data is worth 2 or 30 jobs' waits instead of 8 | 1.54, 1.52 |
| A job with no home may go where 3 times the least is missing | 1.65 |

Keeping a link on a job's order after the job has started gave 1.50 against the chosen 1.49. With twelve nights, differences of 0.03 are within the noise. Nearly all of the gain is in replicating at all.
`tessbench simulate` gave tess 1.49, 1.53 and 1.39 on the same nights, as medians by scenario, which is about the same. The two models differ, so that says only that the real race may be close.

## What went wrong

| Symptom | Cause | Remedy |
|---|---|---|
| 24 jobs waited for reads for a minute and more, beside idle links. | Most likely XRootD's substreams, kept from the first harness. Side by side, a short stampede stalled for 706 slot-seconds with them and 328 without, and that run had no hung read. | None are used. The cache opens a connection for each client anyway. |
| Saves took 2 to 5 s each, on an overloaded machine. | Each has the shadow call the one schedd several times, in turn with all others. | Jobs save every 8 intervals. Machines vanish without notice about once in 800 s of a job's time, so by Young's rule that is near the best for a save of 50 ms. With notice they save on eviction. |
| Claims were reused only by jobs with no more memory than the first. | The startd's expression for rounding requests sees the machine as `TARGET`, not `MY`. | A claim takes its cores' share of the memory that is left. |
| Startds never reached the collector. | Without a master, each offered a "family" session that the collector did not share. | `SEC_USE_FAMILY_SESSION = false`. |

## Two races that measured the machine

Both ran on 32 cores with nothing else of ours, against release 0.6, with `--regions 12 --data 0.5`. None of their times should be quoted for either system.

| Attempt | What happened |
|---|---|
| 500 slots, seed 9301: one replay and four peers at once | The machine ran out of processes, sleepers woke 54 to 104 ms late at p99, and the kernel took 44% of the CPU. tess took 2.03 times the bound. Two peers died, one since its schedd no longer answered within timeouts that the faster clock had cut to 2 s. The others were unfinished at 2.3, even with free links. |
| 250 slots, seeds 9401 to 9403: eleven peers 38 s apart, and then nine replays 36 s apart | The peers had saves at 16 intervals and `TIMEOUT_MULTIPLIER = 5`, which are not the defaults. The virtual machine's cores waited 5,200 s for their host while they worked 5,800. One peer night finished, at 2.67 with every result right, and three stampedes had not at 430 s. The replays then kept 27 cores busy, and at least four of the first six were unfinished at 430 s. Both batches were cut off at 850 s, with the rest unreported. |

The wrong guess was that runs which mostly sleep can share a machine. Each job of the peer is three processes, each save and start passes through one schedd, and both systems start programs through one kernel.
It was made twice, because no single run had been timed alone first.

Two things in those runs deserve a look. The peer's small tasks took 93 to 150 s at the median, against 10 to 56 s with tess, since it has no fair share and runs long jobs first.
And its finished night spent the last 110 s on nine jobs, for a reason that is not known.

## Calibrating the instrument

These ran on a busy machine, on `generate night 1 --scale 0.5 --regions 12`. With `blind` and free links, only HTCondor's own cost is left.

| Scenario | Clock; intervals between saves | Policy | Finish over the bound |
|---|---|---|---|
| `--data 0.5` | 10; 16 | `blind --free-links` | 1.50, which measures the harness. It redid 7,705 of 70,556 slot-seconds, and slots fell idle among the short jobs of the last third. A first try died when `condor_submit` could not reach the schedd. |
| `--length 2 --data 0.25` | 5; 8 | `blind --free-links` | 1.16, so these are now the defaults and the manual's example. The changes were not tried alone. |
| The same | 5; 8 | `managed` | 2.45 (702 s), with the machine saturated 47% of the time, so it should not be quoted. |

In virtual time, tess takes 1.70 on that night with `1212e71f`, and 1.90 with a later build.

## One race, which tess did not finish

[The figures of 0.7](figures-0.7.md#beside-htcondor-and-xcache) have the method and figures for seed 14001. The peer took 2.01 times the bound, with every result right. It kept about nine slots in ten in use until 240 s, and under half from 360 s on.

tess had committed 254 jobs at 81 s, 579 at 242 s and 581 at 740 s. Its jobs stalled for 69% of their slots' time, and its links carried 963 MB with a worst refetch ratio of 1.006.
Its report calls the machine a bottleneck, but cores that are merely slow would hardly stop all commits while over eleven of them stay busy. The guess is that tess collapses under this load and does not recover.
That is untested: the logs were not kept, and the run was not repeated. Only the peer had been calibrated at this size.

Before the race, one fault of the instrument was fixed. A report took its load from all of the machine's cores, so under `taskset` an idle half would have hidden a saturated one.

## The three nights

That stall was [an overload](overload.md). Alone on 32 cores, commit `365600e6` finished the same night at 1.44.
`stampede` 14002 then took it 1.75 against the peer's 2.56, and `reclaim-wave` 14003 took 1.49 against 1.89.
The lead is in the tail. The peer had 90% of the stampede done at 402 s and tess at 416 s; for the wave it was 341 and 318 s.

Use 500 slots or more. At 250, with twelve regions, one long job's inputs take 90 s of a 143 s night to cross a link, and tess itself takes 1.7 to 2.0 in virtual time.
