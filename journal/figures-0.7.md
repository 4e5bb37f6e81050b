# Figures from releases 0.5 to 0.7

These tables stood in the manual at commit `c25c5c1c`. They are kept as they were written, for their commits, their comparisons with older builds, and the measurements that the manual has no room for.
[Performance](../docs/reference/performance.md) has the main figures of today, and [another entry](figures-0.4.md) has those up to release 0.4.

Unless a section says otherwise, all servers and clients shared one
virtual machine with 32 AMD EPYC cores and one disk, and talked TLS over loopback. A figure is the median of three runs, with their range.

**Build** is the release that a figure was measured on. One marked 0.4 is from that release or a build that led to it, and has not been measured since. One marked **busy** is from a machine whose cores were
oversubscribed two to five times, so its times are upper bounds.

## Nights

`tessbench generate NAME SEED DIR && tessbench replay DIR --out OUT --work /dev/shm/w` runs real processes. Finish times are over the scenario's lower bound, which no scheduler can reach.

Build 0.5 and release 0.4 (`replay --tess`) ran alternately, on seeds that nothing was tuned on. No replay had a violation. Each cell has tess, then release 0.4 in brackets;
all but the rows by seed are medians, which those have in bold.

| 1,000 slots; seeds 9101 to 9105 | `night` | `night --divisible 0.7` |
|---|---|---|
| Finish, by seed; the aims are 1.25 and 1.18 | 1.28, 1.24, 1.30, **1.28**, 1.30 | 1.27, 1.23, 1.25, 1.22; median **1.24** |
| The same for release 0.4 | 1.29, 1.21, 1.47, **1.33**, 1.35 | 1.48, 1.42, 1.41, 1.47; median **1.44** |
| Bound slot time stalled, %; the aim is 1 | 2.9 (3.5) | 6.2 (4.7) |
| Bytes in over bytes read, %; the aim is 3 | 2.3 (2.3) | 2.3 (2.4) |
| Work redone, in slot-seconds of about 141,000 | 1,251 (554) | 1,552 (1,044) |
| Large tasks' turnaround over fluid fair share; the aim is 1.5 | 1.51 (1.57) | 1.89 (1.89) |
| Medium tasks'; the aim is 1.25 | 1.26 (1.34) | 1.58 (1.98) |
| A small task's extra wait at p99, s; the aim is one job, 18 s | 6.5 (10.4) | 12.8 (16.2) |

Both aims for the finish are missed. The divisible nights ran on the first four seeds, and three of tess's saturated the 32 cores for 13 to 19% of the time, since each step starts a program;
that is the likely reason for their stalls. The undivided nights ran before the planner's last change, which is to how long jobs' cold data is fetched.

The next ran at `--scale 0.25`, about 250 slots, each seed's pair on an 8-core machine of its own. The cores were saturated for over a tenth of the time in 7 of tess's 10 divisible nights, and in 4 of the release's.

| 250 slots; seeds 9201 to 9205 | `night` | `night --divisible 0.7` | `stampede` | `stampede --divisible 0.7` |
|---|---|---|---|---|
| Finish, by seed | **1.25**, 1.54, 1.28, 1.24, 1.22 | 1.13, 1.49, 1.15, 1.27, **1.16** | 1.25, 1.36, **1.39**, 1.51, 1.43 | 1.47, **1.40**, 1.28, 1.32, 1.72 |
| The same for release 0.4 | **1.24**, 1.53, 1.31, 1.18, 1.22 | 1.27, 1.58, 1.29, 1.39, **1.31** | 1.34, 1.99, 1.42, **1.44**, 1.48 | 1.41, 1.97, 1.36, **1.42**, 1.53 |
| Stalled, % | 3.4 (4.0) | 4.1 (4.8) | 2.3 (2.6) | 4.0 (3.7) |
| Bytes in, % | 2.4 (2.2) | 2.3 (2.3) | 2.5 (2.6) | 2.5 (2.6) |
| Work redone, of about 36,000 | 272 (143) | 293 (271) | 190 (45) | 293 (110) |

tess redoes more work than the release in nearly every pair, and up to 2% of all work. It lets jobs that cannot save risk a reclaim where the release had them wait.
The two divisible stampedes that it lost had the most saturated machines.

### In virtual time

`tessbench simulate NAME --seeds ...` runs the real scheduler against modelled pilots, caches and links, with no start-up and no faults of servers. A run repeats exactly. Finish over the lower bound: the median,
and the worst. Build 0.5. Release 0.4's planner ran on the same scenarios, in a model whose caches stage from one source at a time, as its own did.

| `--full-size`: 250,000 slots; seeds 9001 to 9005 | tess | Release 0.4 | Aim |
|---|---|---|---|
| `night --divisible 0.7` | **1.13** (1.28) | 1.44 (1.53) | 1.15 (1.25) |
| `night --divisible 1` | **1.07** (1.30) | 1.43 (1.52) | 1.08 |
| `night` | **1.30** (1.40) | 1.44 (1.52) | 1.30 |
| `stampede --divisible 0.7` | **1.24** (1.30) | 1.39 (1.45) | 1.20 |
| In the first row, medium and large tasks' turnaround over fluid fair share | 1.59, 1.63 | 2.20, 1.79 | 1.25, 1.5 |
| And a small task's extra wait at p99, in mean jobs | 0.5 | 0.6 | 1 |

| 1,000 slots; seeds 9001 to 9025 | tess | Release 0.4 |
|---|---|---|
| `night` | 1.28 (1.60) | 1.34 (1.96) |
| `night --divisible 0.7` | 1.18 (1.47) | 1.37 (2.01) |
| `night --divisible 1` | 1.11 (1.33) | 1.29 (1.97) |
| `stampede --divisible 0.7` | 1.24 (1.37) | 1.38 (1.56) |
| `reclaim-wave` | 1.24 (1.52) | 1.32 (1.58) |
| `deep-queue` | 1.18 (1.38) | 1.24 (1.44) |
| `rare-shape` | 1.21 (1.36) | 1.26 (1.43) |
| `slow-links` | 1.45 (1.83) | 1.51 (1.85) |
| `equal-users` | 1.11 (1.14) | 1.12 (1.24) |
| `wrong-estimates` | 1.30 (1.49) | 1.37 (1.56) |
| `split-inputs` | 2.16 (2.65) | 2.27 (2.57) |
| `stampede` | 1.37 (1.44) | 1.31 (1.44) |
| `ordeal` | 1.34 (1.41) | 1.26 (1.35) |
| `cold-work` | 1.47 (1.76) | 1.43 (1.75) |
| `small-caches` | 1.88 (2.20) | 1.85 (2.14) |

The last four are slower than with release 0.4. `tessbench hunt --seed 10001 --nights 2000` has a p90 of 1.43, a p99 of 1.85 and a worst of 2.30, against the release's 1.47, 1.96 and 2.77. All its nights finish.

Build 0.7 keeps work that would go an hour unsaved off reclaimable machines, which lengthens some nights. `--days 3` lets it copy by day, and `--factories` start machines where the data is.
These are means, with the worst in brackets, from commit `86dc9701`.

| 1,000 slots; seeds 17001 to 17016 | One night | Aim | The third night, with factories | Aim |
|---|---|---|---|---|
| `night --divisible 0.7` | 1.22 (1.45) | 1.15 (1.30) | 1.084 (1.14) | 1.08 (1.20) |
| `night` | 1.34 (1.59) | 1.27 (1.45) | 1.136 (1.18) | 1.13 (1.28) |
| `stampede --divisible 0.7` | 1.28 (1.40) | 1.20 | **1.12** (1.15) | 1.15 |
| `reclaim-wave` | 1.35 (1.72) | | | |

Only the figures in bold meet their aims.

| Miss | Cause |
|---|---|
| The worst divisible nights | On seed 9002 a small region held the only copies of data that few jobs read, and those ran twice as long as their estimates. Others went idle from 0.9 behind full links. |
| `stampede`, `ordeal` | The new region's link needs the whole night for the cold dataset, and until the later tasks arrive that holds work for only 60% of its slots. Other regions run some of that work first. Undivided, the longest jobs' files land last. |
| Undivided nights | They end on jobs of up to three eighths of the night, which cannot start before they are submitted or their data lands. |
| `split-inputs` | Completing its jobs moves 1.8 nights of the links' bytes, which the bound does not count. The tight bound does: over 16 seeds it is 1.56 times the bound, and release 0.6 takes 1.39 times it. With `--divisible 0.7` it takes 1.35. |
| `cold-work` | Cold data and copies for idle regions compete for full links, and the plan does not know which is needed sooner. |
| Medium and large tasks | The ideal runs all of a task's steps at once, on any slots. A task can use only the regions that hold its data, and waits there behind long jobs. |

The journal has what [each mechanism](planner-trials.md) gains, [the price of steady cores](steady-cores.md), [copies by day](placing-by-day.md) and [the factories' budget](shared-budget.md).

### Beside HTCondor and XCache

tess finished each of three nights sooner than the peer, by 1.27 to 1.46 times. It lost 44% to 54% as much time over the bound, where the aim is a third, and it moved more bytes.

| Scenario and seed | Bound | Finish over the bound: tess | Peer | Small tasks' p99: tess | Peer | MB in over links: tess | Peer |
|---|---|---|---|---|---|---|---|
| `night` 14001 | 287 s | 1.44 | 2.01 | Not kept | 441 s | 545 | 356 |
| `stampede` 14002 | 288 s | 1.75 | 2.56 | 37 s | 519 s | 705 | 534 |
| `reclaim-wave` 14003 | 283 s | 1.49 | 1.89 | 52 s | 268 s | 560 | 360 |

Each is one run of `tessbench generate NAME SEED DIR --scale 0.5 --regions 12 --length 2 --data 0.25`, with 500 slots, through `peers/night.sh` on an AMD EPYC virtual machine.
tess was commit `365600e6` on 32 cores, and the peer had the policy `managed` on 16. Neither was short of cores, and no run had a violation.

A fourth run did not finish. It was the first of seed 14001, on 16 cores whose host took a seventh of their time, and tess [collapsed](overload.md) at 581 of 3,485 jobs while the peer beside it gave the figure above.
[The journal](peer-night.md) has the peer's other settings, and models of it.

## The heavy night

These nights run on the heavy grid, **in virtual time**, with `tessbench simulate NAME --seeds ...`. Each cell is the mean finish over the bound, the worst in brackets, and the mean in hours. Every night finished.

| Seeds from 17001 | `columns` | `skims` | `heavy-night` |
|---|---|---|---|
| The aim; on the third night | 1.15 | 1.15 | 1.30; 1.20 |
| **Build 0.7** (`86dc9701`): 1,000 slots, 16 seeds | **1.09** (1.15), 6.8 h | **1.09** (1.15), 6.8 h | 1.36 (1.53), 11.1 h |
| The same, `--days 3 --factories` | 1.07 (1.15), 6.8 h ‡ | 1.12 (1.42), 6.9 h ‡ | 1.52 (1.73), 10.1 h |
| `--full-size --scale 8`: 8,000 slots, 3 seeds | 1.08 (1.09), 7.0 h ‡ | 1.10 (1.12), 7.1 h ‡ | **1.24** (1.28), 10.0 h |
| The same, `--days 3 --factories` | Not measured | Not measured | 1.51 (1.75), 10.4 h |
| Whole files and central stores (`1212e71f`): 1,000 slots, seeds from 15001 | 2.20 (2.62), 14.1 h | 4.48 (6.92), 27.7 h | 1.89 (2.22), 15.4 h |

Cells marked ‡ are from `89f59e65`, on seeds from 15001. The last delivery of `skims` comes at 1.12 on average. On `heavy-night` medium tasks take 4.2 times their fair share, and 3.2 at 8,000 slots, against an aim of 1.4.
The third night's bound lets links fetch by day even data that nothing announces, which [no real grid can](heavy-tail.md#the-third-night). Build 0.7 has not been run at 500,000 slots, which takes over an hour of one core.
Since `1212e71f` the model chooses among mirrors as real caches do, which [the journal](block-sets.md) weighs.

Release 0.6's planner gave these, on seeds from 9001:

| | `columns` | `skims` | `heavy-night` |
|---|---|---|---|
| The bound in hours; on the third night | 6.3; 6.3 | 6.3; 6.3 | 8.1; 6.8 |
| 1,000 slots, 16 seeds | 2.25 (2.83), 14.1 h | 4.08 (5.48), 25.6 h | 2.15 (3.14), 17.5 h |
| The same, `--days 3` | 2.34 (3.50), 14.7 h | 5.06 (7.33), 31.8 h | 2.50 (4.29), 16.9 h |
| `--full-size --scale 8`: 8,000 slots, 3 seeds | 1.86 (2.03), 12.0 h | 5.04 (5.54), 32.4 h | 2.11 (2.73), 17.1 h |
| The same, `--days 3` † | 1.95 (2.06), 12.6 h | 4.76 (5.66), 30.6 h | 2.24 (2.79), 15.1 h |
| `--full-size`: 500,000 slots, 3 seeds † | Not measured | Not measured | **2.98** (3.49), 24.1 h |

The rows are from commit `1df82085`, and those marked † from the model of `2c63cd2b`. That had a retry rule of its own, and let a cache's loans go before its readers. At 1,000 slots it gave 2.07 for `heavy-night`, and the same for the other two.
Three nights at full size have not been run.

[The journal](heavy-night.md) says where its time went.

On real processes, at 50 and 100 slots, 30 nights of that planner broke no promise. The model's finish was on average 0.95 of the replay's for `heavy-night`, 0.93 for `columns` and 0.92 for `skims`.
It was within 10% in 8 of 10, 9 of 10 and 1 of 9 finished nights. [The journal](model-check.md) has what it lacks.
Build 0.7 has been replayed only at about 50 slots, on a busy machine, where [`columns`](finding-columns.md) and [`skims`](regional-stores.md) were well above the simulated figures.

## Analyses

`python examples/benchmark/speed.py WORK`: a dimuon analysis that reads a quarter of each file, from submission to the result in hand. Programs, pilot and all servers share 16 cores, caches are warm, and every
histogram is compared bin for bin. "Plain" is 16 processes with equal shares, and one merge. Median seconds of three runs, or of two for the large files; in brackets, over plain. Build 0.5.

| | 100 files of 20 MB | 4 files of 2 GB |
|---|---|---|
| uproot 5.7, plain | 2.83 | 6.51 |
| `tess.map` | 2.65 (0.93) | 6.84 (1.05) |
| `--entries --stay-up --stream` | 3.00 (1.06) | 7.14 (1.10) |
| Without `--stream`, on a pilot that still has the files | 2.79 (0.99) | 7.59 (1.17) |
| Without `--stream`, on one that must fetch them (one run) | 4.54 (1.2) | 14.5 (2.2) |
| Dask 2026.8 as installed, with its workers up | 3.21 (1.13) | 9.87 (1.52) |
| RDataFrame in C++ (ROOT 6.38), plain | 2.47 | 5.18 |
| `--entries --stay-up --stream` | 2.74 (1.11) | 5.56 (1.07) |

Runs this short vary by 10 to 20%. In another set on the small files, where plain and Dask had `tess.map`'s settings for glibc's allocator, plain took 2.69 s, `tess.map` 3.21 s and Dask 2.39 s.

`python examples/benchmark/checks.py WORK` times the check of `tess.map`, with the same analysis over 16 files of 20 MB on 4 slots. In two sets of nine runs each way, the median was 3.48 and 4.09 s
with `check=False`, and 4.11 and 4.38 s with the check. Of that 0.3 to 0.6 s, `result()` took 0.2 s. Build 0.7, **busy**.
The CPU is the limit: plain uproot's CPU time over 16 cores is 2.3 and 5.8 s.

`python examples/benchmark/startup.py WORK`, one run: a PyROOT script over 10 files on one slot takes 4.9 s as one process, 49 s with `{input}`, and 11 s with `--stay-up`.

`internal/bench/distance/edit CONDA_PREFIX 5`, as root, times `tess submit --wait` and `tess get` after an edit, with the user and the region each 150 ms from the centre. Median and range of five.

| An edit's turnaround | Result | Aim | Build |
|---|---|---|---|
| What the grid adds: a script and `--software`, with no program to run | 2.8 s (2.4 to 2.9) | 3 s | 0.5, busy |
| The same, with an unchanged 200 MiB sent too | 3.0 s (2.8 to 3.6) | 3 s | 0.5, busy |
| `software add` of 2.6 GB in 40,000 files: the first time; again (two runs) | 24 and 56 s; 7 and 10 s | | 0.5, busy |
| The first result on a machine that lacks that software (two runs) | 36 and 91 s | | 0.5, busy |

## Jobs

`taskset -c 0-15 tessbench jobs --repeats 1 --slurm peers/slurm.sh`: 20,000 jobs of `/bin/true` on 64 slots, with the whole grid on 16 cores, three matchmakers, fsync, two copies of each output
and isolation. Slurm runs 2,000.

| Trivial jobs | tess | Slurm 22.05, tuned | Aim | Build |
|---|---|---|---|---|
| Jobs a second | 2,366 (1,942 to 2,405) | 62 | 1,500 | 0.5 |
| From starting `tess submit` to the program's start | 52 ms (46 to 63) | 2.0 s | 50 ms | 0.5 |
| CPU a job: on the pilot; in the servers | 3.2 ms; 2.7 ms | | | 0.5 |

Release 0.4, run alternately with it, did 1,656 jobs a second (1,557 to 2,505) and started a job in 62 ms (58 to 93). The host was busy in some runs of each, so the two do not differ beyond the noise. Slurm was timed on an earlier day.

With `taskset -c 0-11` and `--jobs 10000`, three runs of each in turn. Release 0.6 held each result for 250 ms, as this build does only for a job that is not traced.

| Trivial jobs on 12 cores | Build 0.7 | Release 0.6 | Aim |
|---|---|---|---|
| Jobs a second | 1,438 (1,348 to 1,498) | 838 (821 to 860) | 4,000, missed |
| From starting `tess submit` to the program's start | 57 ms (53 to 59) | 54 ms (47 to 61) | 50 ms, missed |
| CPU a job: on the pilot; in the servers | 4.5 ms; 3.1 ms | 5.2 ms; 6.3 ms | |

HTCondor 23.9.6, set up by `peers/htcondor.sh`, started a job in 97 ms (94 to 100). That script may not get the best from it, so no rate is claimed.

`tessbench generate short-steps 1 s && tessbench replay s --work /dev/shm/w --limit 40` runs steps of one second on 1,000 slots: **987 a second** (984 to 990) in the best 10 s, and about 740 over all 40 s. Build 0.5.
Whole jobs of one second from 40 users (`short-jobs`) are slower, since a slot that passes to another user needs a new sandbox, and one kernel builds about 140 of those a second.

On a grid from `tess up`, one run each:

| | Result | Build |
|---|---|---|
| One job of 40 steps of 10 s (`--slices 40 --merge`) on 40 slots in two regions | 10.9 s | 0.5, busy |
| Bytes that a cache serves to 8 jobs over two 2 GB files, on two pilots of 4 slots | 4 GB | 0.5 |
| A chain of 300 one-job tasks, each with `--input-task` | 12 s | 0.5, busy |
| Start of a task over 20,000 outputs, after the last of them commits | 2.5 s | 0.5, busy |

### Tracing

Each job was timed from inside, with and without `--env TESS_TRACE=0`, on a busy virtual machine of 32 cores. These are the medians of 9 runs in turn, or 5 for the first. The times vary by 10% or more.

| Job | Untraced | Traced | The tracer's CPU |
|---|---|---|---|
| uproot, 90M events | 33.8 s | 32.9 s | 0.6 s |
| uproot, 6M events | 2.5 s | 2.7 s | 0.1 s |
| RDataFrame, 4M events and a skim | 8.8 s | 8.6 s | 0.15 s |
| `zcat \| awk \| grep`, 5M lines | 0.9 s | 1.6 s | 0.5 s |
| 500 times `/bin/true`, from a shell | 0.5 s | 1.0 s | 0.2 s |

A trivial job takes 1.2 ms more of CPU (`go test ./internal/site/sandbox -run - -bench Tracing`).

## Reclaims

`tessbench replay internal/bench/replay/testdata/real-time-reclaims --work /dev/shm/work --out out`: default settings in real time, on 4 cores, which a cache benchmark shared for the first interruptions. 21 jobs with 100 MB of state are interrupted
at moments spread over the save interval, with a slot always free. One run; median and range of seven jobs each. Build 0.5.

| The machine | Work lost | Bound again after | Running again |
|---|---|---|---|
| Gives 30 s of notice | None | 0.7 s (0.6 to 1.0) | 1.2 s (1.1 to 1.6) after the program exited |
| Is killed, which closes its connection | 141 s (21 to 260) | 30.3 s (30.1 to 30.5) | 0.7 s (0.6 to 0.9) after binding |
| Freezes | 154 s (35 to 274) | 47 s (38 to 54) | 0.6 s (0.6 to 0.7) after binding |

With release 0.4 on cores at a load of 500 to 700, a job with notice ran again after 1.7 s (0.8 to 3.4), against an aim of 2 s.

`python examples/benchmark/reclaims.py WORK` kills 5 of 16 pilots under `tess.map`, without notice, at an interval of 5 s. In two runs each of the 10 interrupted pieces lost one step, of 0.2 to 3.3 s,
and programs computed for 95% of their slot time. The longest steps took 5.5 and 7.0 s. Build 0.5.

## Commands

`examples/time-commands.sh`: a local grid of 32 slots, and jobs that print one line. The range of three runs. Build 0.4.

| Command | 10 jobs | 100,000 jobs |
|---|---|---|
| `submit --count` | 22 to 27 ms | 40 to 55 ms |
| `wait`, which is the time to run them | 33 to 43 ms | 48 to 50 s |
| `status` | 20 to 22 ms | 21 to 25 ms |
| `jobs --json` | 23 to 25 ms | 1.0 to 1.2 s |
| `logs` | 33 to 34 ms | 4.7 to 5.0 s |
| `get` | 34 to 36 ms | 14.6 to 17.7 s |
| `submit --file` or `--condor`, with every job listed | | 1.7 to 2.1 s |

`dataset add --from` takes 15 to 19 s for 1M files. With 9.7M jobs queued, a view of the web page takes 14 to 33 ms.

These ran on `tess up --regions 1 --caches 1 --pilots 4 --slots 16`, all on 12 cores, three times for each build in turn. All three aims are missed.

| Command | Build 0.7 | Release 0.6 | Aim |
|---|---|---|---|
| `submit --wait` of one job, six times a run | 46 ms (41 to 52) | 298 ms (289 to 305) | 30 ms |
| `get` of 20,000 jobs | 4.0 s (3.5 to 4.1) | 4.9 s (3.7 to 5.1) | 1.9 s |
| `dataset add` of 200,000 files in 200 folders | 6.2 s (5.7 to 7.0) | 7.4 s (7.1 to 8.1) | 3.8 s |
| `submit --count 1000000` | 0.41 s (0.39 to 0.45) | 0.28 s (0.25 to 0.29) | |

## Caches

`tessbench cache serve --data 1GiB --duration 1s`: each server on 4 cores, 64 readers on the other 28, all data in memory, in GB/s.
The peers, timed in the same runs, serve HTTPS to readers that verify nothing; tess's readers decrypt and prove every block.

| | Whole 64 MiB files | 1 MiB ranges | 64 KiB ranges | 64 KiB, unaligned | Serves a damaged block |
|---|---|---|---|---|---|
| **tess**, build 0.7 | **5.8** (5.2 to 6.1) | **5.3** (4.6 to 5.6) | **3.0** (2.7 to 3.2) | **2.9** (2.6 to 2.9) | no |
| With blocks of 64 KiB (`1212e71f`), run alternately | 5.9 (5.2 to 5.9) | 5.3 (4.4 to 6.1) | 3.1 (2.6 to 3.2) | 2.0 (1.6 to 2.0) | no |
| XCache, `pfc.cschk cache net` | 1.8 (1.3 to 1.8) | 1.7 (1.4 to 1.8) | 1.0 (0.8 to 1.0) | 1.0 (0.7 to 1.0) | no |
| XCache | 3.4 | 3.2 | 1.4 | 1.4 | yes |
| nginx | 3.4 | 3.4 | 2.3 | 2.2 | yes |

The journal has the [processor time for each GB](byte-path.md), [hard disks and flash](cache-disks.md), and [sparse reads against a local disk](fetching-ahead.md).

| `tessbench cache` | Measures | Result | Build |
|---|---|---|---|
| `stage --link-rates 12500000` | Share of a 150 ms link that staging uses: files already hashed; new files | 0.96 (0.95 to 0.96); 0.93 (0.93 to 0.97) | 0.5, busy |
| `fill --cores 2` | The same for one reader's cold files, at 1, 12.5 and 125 MB/s. Everything shared 4 cores with a light replay; release 0.4 had 0.96 at 125 MB/s, on 32. | 0.94, 0.97, 0.93 (0.91 to 0.94) | 0.5 |
| `disk` | GB/s from disk: 16 readers; one. The disk itself gives 4.2 and 3.5. | 3.5 (3.0 to 3.6); 1.2 (1.0 to 1.5) | 0.4 |
| `crowd` | GB/s to 2,000 readers of one file: one cache on one core; four | 2.2 (2.1 to 2.3); 7.2 (6.8 to 7.2) | 0.4 |
| `large` | A job on a cold 20 GB file through a 2 GB cache: staged; streamed | 48 s (45 to 51); 47 s (39 to 49) | 0.4 |

`stage` and `fill` need a network of their own, as in `unshare -rn tessbench cache fill`. They use real TCP with CUBIC, 9,000-byte packets and a router queue of one round trip.
One cache fills 10 to 12 Gb/s of a 25 Gb/s link across 150 ms, in single runs on a busy machine.

`go test -run - -bench LargeIndex -benchtime 1x ./internal/data/blockstore` measures the index alone, with no blocks on disk. One run. Build 0.7, busy.

| 50 TB held as | Heap | Start |
|---|---|---|
| Whole files | 84 MB | 0.5 s |
| A tenth of each file, in runs of 512 KiB | 1.2 GB | 1.7 s |
| A tenth of each file, in runs of 64 KiB | 3.9 GB | 12 s |

## Stores

`go test -run - -bench Upload -benchtime 2s ./internal/data/store`. An upload includes hashing, both copies and both fsyncs. Build 0.5.

| | Result |
|---|---|
| 200-byte uploads from 128 clients | 13,600 a second |
| 64 MiB uploads from 4 clients | 1,280 MB/s (765 to 1,346) |

Across 150 ms of packet delay, with BBR and new connections, in MB/s. Build 0.5. As root:

```sh
go build -o distance ./internal/bench/distance && ./distance go test -run - -bench Distance -benchtime 1x ./internal/data/store
```

| Object | 16 plain TCP streams | Fetch | Upload | Upload, with the stores 150 ms apart too |
|---|---|---|---|---|
| 8 MB | 7.0 | 6.1 | 5.6 | 3.7 |
| 300 MB | 127 | 134 (133 to 134) | 120 (119 to 120) | 90 (84 to 91) |
| 2 GB | 252 | 358 (238 to 359) | 303 (301 to 303) | 252 (248 to 260) |

`internal/bench/distance/send`, as root, times whole commands on 300 MB of new bytes, with the client and the grid on 4 cores. Build 0.5.
Sending also cuts and compresses the bytes, and takes four more round trips.

| | 150 ms from the grid | With the stores 150 ms apart too (`APART=1`) |
|---|---|---|
| `tess dataset upload`, which is one object | 3.4 s (3.3 to 3.4) | 3.7 s (3.7 to 3.9) |
| `tess submit --send` | 4.4 s (4.0 to 4.5) | 5.9 s (5.2 to 6.4) |

### Repair among 14M objects

`go test -run - -bench Repair -benchtime 1x -timeout 1h ./internal/data/store -objects 14000000` takes about 20 minutes and 10 GB of disk. Three stores in one process on 4 cores hold two copies of each object, which has 8 bytes.
The lease is 2 s, and an "hour" is 61 leases. One run of each row. Build 0.5.

| | Takes | Questions | Traffic | New single copies; the slowest was mended in | Memory of all three |
|---|---|---|---|---|---|
| A quiet hour | | 0 | 1 MB of probes | | 0.4 GB |
| An hour with 1,000 uploads | | 24 | | 12; 0.5 s | 0.5 GB |
| All three start | 1.6 s to answer, 178 s to survey | 56M | 6.1 GB | 16; 1.2 s | 0.6 GB |
| One restarts | 0.1 s to answer, 168 s to survey | 56M | 6.1 GB | | 0.5 GB |
| One loses its disk: the first 2 minutes | 7,600 copies a second | 3.9M | 1.0 GB | 12; 0.5 s | 0.6 GB |

So a restart costs traffic in proportion to all objects. A store with no index rebuilds it from its 9.3M objects in 256 to 281 s.

## The control plane

`tessbench control` runs three real matchmakers and real relays under simulated pilots. With `--pilots 1000000 --queued 10000000 --relays 1 --connections 1000 --duration 10s`
and the grid's folder in memory, each build ran three times in turn. A busy host spoilt one run of the release, and may have slowed the first of the two shown.

| 1M pilots, 10M queued | Build 0.7 | Release 0.6, two runs | Aim |
|---|---|---|---|
| Commits a second | 13,800 (13,300 to 15,300) | 11,100; 15,300 | 25,000, missed |
| All pilots matched | 69 s (66 to 77) | 128; 65 s | |
| Match latency, median | 35 ms (33 to 44) | 98; 103 ms | |
| Match latency, p99 | 165 ms (155 to 192) | 356; 196 ms | 50 ms, missed |
| Leader's memory: highest | 7.3 GB in each run | 9.5; 10.4 GB | 8 GB |
| Leader's busy cores at full speed | 7.5 (7.3 to 7.6) | 5.4; 5.7 | |

The next have 24 relays, and `--duration 10s --failover`.

| | `--pilots 250000 --queued 400000` | `--pilots 20000 --queued 10000000 --lease 10s` | Aim | Build |
|---|---|---|---|---|
| Starts and commits a second | 24,300 (23,000 to 27,900) | 32,100 (28,800 to 32,200) | 10,000 | 0.4 |
| All pilots matched | 29 s (20 to 30) | 3.4 s (2.3 to 4.3) | | 0.4 |
| Match latency, median | 19 ms (15 to 22) | 7 ms (5 to 14) | | 0.4 |
| Match latency, p99 | 43 ms (43 to 46) | 39 ms (33 to 82) | 50 ms | 0.4 |
| Leader killed: backlog gone; leases lost | 18 s (17 to 20); 0 | 2.5 s (2.3 to 2.6); 0 | | 0.4 |
| Leader's memory: growth per queued job | 139 B (138 to 149) | 92 B (75 to 98) | 300 B | 0.4 |
| Leader's memory: highest | 3.7 GB (3.6 to 3.8) | 1.9 GB (1.8 to 2.0) | 8 GB | 0.4 |

With 250,000 pilots and no failover, build 0.5 and release 0.4 ran alternately, three times each. Build 0.5 committed 27,200 jobs a second (23,600 to 27,500) against 26,800 (23,500 to 28,100).
Its p99 of 57 ms (56 to 146) misses the aim; release 0.4 had 69 (47 to 208). On a busier host, two runs of build 0.5 with a failover did 19,300 and 20,500 a second, lost no lease, and had commits everywhere again after 2.7 s;
one of the release did 29,000, and took 2.4 s.

With release 0.4 on 16 cores, one run with 250,000 pilots gave 18,200 a second and a p99 of 98 ms, which misses the aim.

| Also | Result | Build |
|---|---|---|
| `--pilots 250000 --queued 400000 --duration 5s --slices 4 --piece-steps 2`: pieces started and finished a second, with no merge among them | 17,500 (10,600 to 18,900), which misses the aim of 20,000 | 0.5 |
| The same with `--outages kill`: the first piece is accepted after; the first new one is bound after | 1.8 s (1.7 to 1.9); 3.8 s (3.5 to 4.0), which misses the aim of 3 s | 0.5 |
| Matchmakers 150 ms apart (`distance`, as above, on `./internal/control/matchmaker`), one run: the log; joining with 300 MB of state | 19 MB/s; 7.3 s | 0.5, busy |
| `--catalogue 35000000 --replace`, one run: the leader's memory; an emptied follower has the whole state after | 978 MB at most; 83 s | 0.4 |
| `--pilots 10000 --connections 10000 --regions 1 --relays 1`, one run: one relay on two cores | 14,100 jobs a second, in 790 MB | 0.4 |
| 2,000 callers of 200 users flood a full queue (`go test -run - -bench Overload -benchtime 20x ./internal/control/userapi`, 10 cores) | All refusals have a time; no election; 2.0 GiB at most | 0.4 |

For a rough comparison, `peers/htcondor.sh deep DIR 400000` takes 84 s (84 to 92) to queue 400,000 jobs in one schedd of HTCondor 23.9.6, which then holds 3,265 B a job and gives their status in 5.9 s.

### Losing the leader

`tessbench control --pilots N --queued 400000 --duration 4s --outages kill,pause,cut`, on 16 cores, at 10,000 jobs a second. Seconds from the fault until pilots see a commit again; the aim is 3. Build 0.4.

| Pilots | Killed | Paused | Cut off |
|---|---|---|---|
| 250,000 | 1.9 (1.7 to 2.0) | 1.9 (1.7 to 2.0) | 1.8 (1.6 to 2.0) |
| 20,000 | 0.4 (0.3 to 0.6) | 1.4 (1.4 to 1.8) | 1.5 (1.2 to 1.6) |

### A month of nights

`tessbench control --pilots 8000 --queued 400000 --users 1000 --regions 4 --relays 1 --connections 64 --duration 2s --rate 1000 --nights 30`, with all disks in memory. One run of 30 nights, 60M jobs.
Each night's tasks are removed a week later. Build 0.5, before its new planner was final. The machine was busy until night 19, and most of all around night 15.

| After night | 1 | 8 | 15 | 22 | 29 | 30 |
|---|---|---|---|---|---|---|
| The leader's memory, GB | 0.59 | 0.80 | 0.88 | 0.89 | 1.20 | 0.94 |
| Its disk, GB | 0.5 | 2.9 | 2.9 | 2.2 | 2.2 | 2.1 |
| A follower restarts in, s | 1.0 | 1.5 | 3.5 | 1.4 | 0.8 | 1.0 |
| A follower is replaced in, s | 4 | 23 | 40 | 18 | 22 | 20 |
| A store's disk, GB | 0.03 | 0.38 | 0.74 | 1.08 | 1.42 | 1.50 |

From night 8 on, the leader's memory stayed between 0.8 and 1.3 GB, and its disk between 1.9 and 3.5 GB. The stores grow by the records of who ran where.

`go test -run - -bench YearsOfUsage -benchtime 1x ./internal/control/accounting`: 4,000 users each run a job on every day of three years. One run, on 4 cores shared with other benchmarks. Build 0.5.

| | Users' rows in the log's state, before compression | Usage by user over 30 days | Over a year | Over all three |
|---|---|---|---|---|
| Old rows go to the stores | 18 MB at most | 0.17 s | 0.42 s | 0.22 s |
| For comparison, none do | 190 MB | 0.06 s | 0.61 s | 1.9 s |

## Factories

`tessbench generate NAME SEED s --scale 0.25 --length 0.5 && tessbench replay s --out o --factory`: about 250 slots, with a real factory for each site. The worst of three seeds. Build 0.4.

| | `night` | `stampede` | Aim |
|---|---|---|---|
| Slots filled three cycles after an offer, where warm work waited | 99.9% | 99.4% | over 90% |
| Pilots' slot time with no job | 4.1% | 4.4% | under 5% |

## The scoreboard of 0.7

`tessbench simulate NAME --seeds ...` runs the real scheduler against a model of pilots, caches and links. Each figure is the time to finish every job, divided by a [lower bound](../docs/reference/benchmarks.md#the-bound) that no scheduler can reach.
`--divisible 0.7` puts 70% of the work into jobs with steps. The third night (`--days 3 --factories`) lets idle links copy data by day, and lets factories start machines where the data is.

These are the mean and the worst of seeds 18101 to 18116, at 1,000 slots. Only the means in bold meet their aims.

| Scenario | One night | Aim | The third night | Aim | Small tasks' extra wait at p99 | Medium tasks over fair share | Link bytes over bytes read |
|---|---|---|---|---|---|---|---|
| `night --divisible 0.7` | 1.185 (1.37) | 1.15 (1.30) | 1.113 (1.22) | 1.08 (1.20) | 10.5 s | 1.37 | 2.25% |
| `night` | **1.253** (1.51) | 1.27 (1.45) | 1.154 (1.28) | 1.13 (1.28) | 6.2 s | 1.23 | 2.35% |
| `stampede --divisible 0.7` | 1.221 (1.38) | 1.20 | **1.119** (1.20) | 1.15 | 10.9 s | 1.59 | 2.47% |
| `reclaim-wave` | 1.252 (1.44) | | | | 6.9 s | 1.23 | 2.47% |

The last three columns are for one night.

At `--full-size`, with 250,000 slots, release 0.5 took 1.13 (1.28) with 70% of the work divisible, and 1.30 (1.40) with none. Those are the median and the worst of seeds 9001 to 9005.
Medium and large tasks took 1.59 and 1.63 times as long as under ideal fair share, which misses the aims of 1.25 and 1.5.

A night with no divisible work ends on its longest jobs, which cannot start before they are submitted or their data arrives. In the stampede, the new region's link needs the whole night for the cold dataset.

## The heavy scenarios on 0.7

The [heavy scenarios](../docs/reference/benchmarks.md#scenarios) add columns, large outputs, uneven machines and outages, but assume that archives cost nothing to read and that over 80% of tasks save. They also ran in virtual time, `columns` and `skims` on earlier builds of 0.7.
Each cell has the mean finish over the bound, the worst in brackets, and the mean in hours. Seeds start at 18001 for `heavy-night`, and otherwise at 17001. A cell marked ‡ is older, and has other seeds.

| Options for `tessbench simulate` | `columns` | `skims` | `heavy-night` |
|---|---|---|---|
| The aim | 1.15 | 1.15 | 1.30, and 1.20 on the third night |
| None: 1,000 slots, 16 seeds | 1.09 (1.15), 6.8 h | 1.09 (1.15), 6.8 h | 1.35 (1.44), 10.9 h |
| The same, with `--days 3 --factories` | 1.07 (1.15), 6.8 h ‡ | 1.12 (1.42), 6.9 h ‡ | 1.52 (1.73), 10.1 h ‡ |
| `--full-size --scale 8`: 8,000 slots, 3 seeds | 1.08 (1.09), 7.0 h ‡ | 1.10 (1.12), 7.1 h ‡ | 1.23 (1.28), 10.0 h |
| `--full-size --scale 30 --days 3 --factories`, 3 seeds | Not measured | Not measured | 1.48 (1.68), 10.3 h |
| `--full-size`: 500,000 slots, 3 seeds | Not measured | Not measured | 1.26 (1.37), 10.2 h |
| Release 0.6, at 1,000 slots, on 16 seeds from 9001 | 2.25 (2.83), 14.1 h | 4.08 (5.48), 25.6 h | 2.15 (3.14), 17.5 h |

On `heavy-night`, medium tasks take 4.0 times as long as under ideal fair share, on seeds from 18101, and 3.2 times at 8,000 slots. The aim is 1.4, but they [wait mostly for caches and links](late-regions.md#medium-tasks-on-the-heavy-night), which that ideal leaves out.
At full size, two seeds of three meet the aim. Release 0.6 took 2.98 times the bound there. One such run takes about 55 minutes and 15 GB.
The third night misses its aim. Its bound is an hour shorter, while [links and caches stay nearly as full](full-size.md#the-third-night).

## What left the manual with 0.9

These stood in the manual until it was cut down to the figures of 0.9. They are as they were written, so some repeat the tables above. **0.7 (earlier)** means a build before the one that was released.

### Replayed nights

`tessbench generate NAME SEED DIR && tessbench replay DIR --out OUT --work /dev/shm/w` runs every server and pilot as a process, over shaped links, and checks every promise.
These are medians at 1,000 slots on release 0.5, of five seeds from 9101 for the first column and four for the second. No run broke a promise.

| | `night` | `night --divisible 0.7` | Aim |
|---|---|---|---|
| Finish over the bound | 1.28 (1.24 to 1.30) | 1.24 (1.22 to 1.27) | 1.25 and 1.18 |
| Share of bound slots' time that was stalled | 2.9% | 6.2% | 1% |
| Bytes over the links, as a share of bytes read | 2.3% | 2.3% | 3% |
| Large tasks' time over ideal fair share | 1.51 | 1.89 | 1.5 |
| A small task's extra wait, at p99 | 6.5 s | 12.8 s | 18 s, which is one job |

Both aims for the finish are missed. Three of the divisible nights saturated the machine's cores for part of the time, which probably explains their stalls.

### Three nights beside the peer

The same nights ran on [a real HTCondor pool with an XCache in each region](../docs/reference/benchmarks.md#on-htcondor-and-xcache). tess finished each of them sooner, but moved more bytes.
It lost about half as much time over the bound, where the aim is a third.

| Scenario and seed | Finish over the bound: tess | Peer | Small tasks' wait at p99: tess | Peer | MB over the links: tess | Peer |
|---|---|---|---|---|---|---|
| `night` 14001 | 1.44 | 2.01 | Not kept | 441 s | 545 | 356 |
| `stampede` 14002 | 1.75 | 2.56 | 37 s | 519 s | 705 | 534 |
| `reclaim-wave` 14003 | 1.49 | 1.89 | 52 s | 268 s | 560 | 360 |

Each is one run at 500 slots, generated with `--scale 0.5 --regions 12 --length 2 --data 0.25`. An earlier build of 0.7 had 32 cores and the peer had 16, and neither was short of them.
A fourth run of tess, on 16 cores of a crowded host, [collapsed](overload.md) and did not finish.

### The ordeal on separate machines

Each of these is one run of the scenario `ordeal`, with real power cuts and partitions. [Another entry](machines.md) has the method.

| Machines | Slots | Jobs | Promises broken | Finish over the bound | Release |
|---|---|---|---|---|---|
| 1,000 | 5,294 | 35,031 | 0 | 1.48 | An earlier build of 0.5 |
| 256 | 1,100 | 7,543 | 0 | 1.25 | 0.5 |

### An analysis

`python examples/benchmark/speed.py WORK` times a dimuon analysis that reads a quarter of each file, from submission to the result in hand. Everything shares 16 cores, the caches are warm, and every histogram is compared bin for bin.
"Plain" is 16 local processes with equal shares and no batch system. These are from release 0.5, and vary by 10 to 20%. The large files had two runs.

| | 100 files of 20 MB | 4 files of 2 GB |
|---|---|---|
| RDataFrame in C++ (ROOT 6.38), plain | 2.47 s | 5.18 s |
| RDataFrame with `tess submit --entries --stay-up --stream` | 2.74 s | 5.56 s |

A PyROOT script compiles for seconds in every range. Over four files of 20 MB (`examples/benchmark/ranges.py`, busy), `--entries --stay-up` takes 1.34 times the CPU of plain processes on four slots, against an aim of 1.3.
On ten slots it takes 5.8 times, since the jobs are cut up for the idle ones. Release 0.6 took 3.0 and 7.6 times.

### Trivial jobs on 0.5 to 0.7

`taskset -c 0-11 tessbench jobs --jobs 10000` runs `/bin/true` on 64 slots. The whole grid has 12 cores, with three matchmakers, fsync, isolation and two copies of each output.

| | 0.7 | 0.6 | 0.5, which traced nothing | Aim |
|---|---|---|---|---|
| Jobs a second | 1,614 (1,501 to 1,729) | 851 (850 to 861) | 1,931 (1,892 to 2,054) | 4,000, [missed](cost-of-a-job.md#what-bounds-it) |
| From `tess submit` to the program's start | 46 ms (45 to 58) | 51 ms (48 to 56) | 50 ms (47 to 53) | 50 ms |
| CPU for a job, on the pilot | 3.6 ms | 5.6 ms | 3.0 ms | |
| CPU for a job, in the servers | 3.0 ms | 6.2 ms | 2.6 ms | |

On three cores of a busy machine, tess ran 409 jobs a second and started one in 55 ms. Slurm (`peers/slurm.sh`), in turn with it, ran 30 and took 1.9 s.
HTCondor (`peers/htcondor.sh`) ran 8 and took 169 ms, but its 128 jobs may be too few to show its best rate.

### Commands on 0.6 and 0.7

`taskset -c 0-11 python examples/benchmark/commands.py WORK TESS...` runs these on a grid of 64 slots. All three aims are [missed](cost-of-a-command.md).

| Command | 0.7 | 0.6 | Aim |
|---|---|---|---|
| `submit --wait` of one job | 38 ms (36 to 43) | 290 ms (289 to 291) | 30 ms |
| `get` of 20,000 jobs, which syncs each file | 3.7 s (3.6 to 3.8) | 5.3 s (4.6 to 5.8) | 1.9 s |
| `dataset add` of 200,000 files | 4.2 s (4.2 to 4.8) | 6.4 s (6.4 to 6.9) | 3.8 s |
| `submit --count 1000000` | 0.39 s (0.36 to 0.42) | 0.25 s (0.24 to 0.32) | |

### Traced programs

Each job was timed from inside, with and without `--env TESS_TRACE=0`, on an earlier build of 0.7 and a busy machine. These are medians of five to nine runs, which vary by 10% or more.

| Job | Untraced | Traced |
|---|---|---|
| uproot, 90 million events | 33.8 s | 32.9 s |
| RDataFrame, 4 million events and a skim | 8.8 s | 8.6 s |
| `zcat \| awk \| grep`, 5 million lines | 0.9 s | 1.6 s |
| `/bin/true` 500 times, from a shell | 0.5 s | 1.0 s |

### Reclaims in real time

`tessbench replay internal/bench/replay/testdata/real-time-reclaims --out OUT` interrupts jobs that have 100 MB of state, with the default settings and a slot always free.
This is one run of release 0.5 on four cores, with the median and range of seven jobs in each row.

| The machine | Work lost | The job is bound again after |
|---|---|---|
| Gives 30 s of notice | None | 0.7 s (0.6 to 1.0) |
| Is killed | 141 s (21 to 260) | 30.3 s (30.1 to 30.5) |
| Freezes | 154 s (35 to 274) | 47 s (38 to 54) |

### Disks, links and uploads

On release 0.7, `tessbench cache cost --data 2GiB --readers 16 --cores 20 --dir /dev/shm` took 3.9 CPU seconds a gigabyte to fill a cache and serve it once, and 1.6 at the origin. Both miss their aims.

On release 0.7, a modelled hard disk of 200 MB/s gives 64 readers 170 MB/s, where release 0.6 got 37. The aim is 160.

| Measure | Result | Command | Release |
|---|---|---|---|
| Share of a 100 Mb/s link of 150 ms that staging fills | 96% | `unshare -rn tessbench cache stage --link-rates 12500000` | 0.5, busy |
| 16 readers from a disk that gives 4.2 GB/s | 3.5 GB/s (3.0 to 3.6) | `tessbench cache disk` | 0.4 |
| 2,000 readers of one file, from four caches of one core | 7.2 GB/s (6.8 to 7.2) | `tessbench cache crowd` | 0.4 |
| A cache's memory for 50 TB of whole files, in one run | 84 MB | `go test -run - -bench LargeIndex -benchtime 1x ./internal/data/blockstore` | 0.7 (earlier) |
| The same for 50 TB in scattered runs of 64 KiB | 3.9 GB | The same | 0.7 (earlier) |
| Uploads of 200 bytes, with both copies synced | 13,600 a second | `go test -run - -bench Upload -benchtime 2s ./internal/data/store` | 0.5 |
| Uploads of 64 MiB | 1,280 MB/s (765 to 1,346) | The same | 0.5 |

The journal has the [CPU for each gigabyte](byte-path.md), [hard disks and flash](cache-disks.md), [sparse reads](fetching-ahead.md) and [transfers across 150 ms](distance.md).

### A million pilots, and losing the leader

`tessbench control` runs three real matchmakers and real relays, with TLS and replication, under simulated pilots, users and caches.
These used `--pilots 1000000 --queued 10000000 --relays 1 --connections 1000 --duration 10s`, with the grid's folder in memory.
A match's latency runs from a pilot's report to its next binding, and includes the commit.

| A million pilots, ten million jobs queued | 0.7 | 0.6 | Aim |
|---|---|---|---|
| Commits a second | 21,700 (21,700 to 25,600) | 16,200 (13,100 to 16,900) | 25,000, missed in two runs |
| Time until every pilot has a job | 54 s (50 to 55) | 62 s (60 to 111) | |
| Median latency of a match | 19 ms (16 to 26) | 91 ms (90 to 96) | |
| Latency at p99 | 145 ms (107 to 227) | 139 ms (134 to 386) | 50 ms, missed |
| `tess status` at p99 | 38 ms (30 to 60) | 6 ms (5 to 25) | |
| The leader's highest memory | 8.17 GB (7.97 to 8.19) | 9.53 GB (9.24 to 9.84) | 8 GB, missed in two runs |

With `--pilots 250000 --queued 400000`, release 0.5 committed 27,200 jobs a second (23,600 to 27,500), with a latency at p99 of 57 ms (56 to 146).

`--outages kill,pause,cut` takes the leader away at 10,000 jobs a second. These are the seconds until pilots see a commit again, on release 0.4 and 16 cores. The aim is 3.

| Pilots | Killed | Paused | Cut off |
|---|---|---|---|
| 250,000 | 1.9 (1.7 to 2.0) | 1.9 (1.7 to 2.0) | 1.8 (1.6 to 2.0) |
| 20,000 | 0.4 (0.3 to 0.6) | 1.4 (1.4 to 1.8) | 1.5 (1.2 to 1.6) |

`--failover` kills the leader at that rate and waits for the backlog. These used `--pilots 500000 --queued 5000000 --relays 1 --connections 1000 --duration 2s`.

| Seconds from the kill, with 500,000 jobs running | 0.7 (earlier) | 0.6 | Aim |
|---|---|---|---|
| Commits resume | 2.2 (2.1 to 2.2) | 3.1 (2.7 to 3.3) | 3 |
| The backlog is gone | 9.9 (9.9 to 13.4) | over 30 | 10, missed in one run |
| Every pilot is known | 14.5 (14.3 to 17.0) | | |

Over `--nights 30`, with 60 million jobs on an earlier build of 0.5, the leader's memory stayed under 1.3 GB and its disk under 3.5 GB.
