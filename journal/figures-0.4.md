# Figures up to release 0.4

These tables stood in the manual at release 0.4 (`5283ddd`), beside the builds that they were compared with. They are kept as they were written, for
their methods, their worse runs and their misses. [Performance](../docs/reference/performance.md) has today's figures. Names may have changed since.

## The promises: the last full check

Commit `c992426`, on a 32-core AMD EPYC virtual machine, up to thirteen replays at once, each run once. Generated scenarios were at `--scale 0.12 --regions 6 --length 0.5`, replayed with
`--exit-on-save 10 --max-queued 300`, seven at a time on 20 cores. The seeds were new, except `faults` 9211, which had failed before it.
**No replay broke a promise. Four simulated nights broke P4's 1.3.**

| | `faults` 9301 to 9320 and 9211; `storm` 9301 to 9303 | `hardships.py` 9301 | `small_caches.py` 9301, 9302 |
|---|---|---|---|
| Replays | 24 | 12 | 28 |
| A sleeper woke late by, at p99 | 288 to 382 ms in `faults` (saturated), 9 to 12 in `storm` | 16 to 23 ms | 8 to 23 ms |
| Violations of P1 to P5, counts or cache sizes | 0 | 0 | 0 |
| Jobs committed | 19,901 | 3,646 | 7,493 |
| Stale results rejected | 257 | 34 | 4 |
| Submissions refused with a time | 40,072 | no limit set | no limit set |
| The worst region's origin bytes over distinct, faults included | 1.25 | 2.94 in `anything`, whose caches were wiped or rolled back; the others under 1.3 | 1.28 |
| Bytes of bound jobs that came again | 0 | 0 | 0 |
| Tries charged to sound jobs | 0 | 0 | 0 |
| Interruptions; moves by the scheduler | 4,192; 7,810 | 208; 313 | 124; 100 |
| Those that broke P6 | 0 | 0 | 0 |
| Those that cost more than a save, within P6's limits | 106 | 12 | 0 |

- **P4's 1.3**, on 1,000 simulated nights of `late_tasks.py` (seeds 9001 to 9200). A plain scheduler runs 940 within it; tess went over on 4 of those, by up to 1.39. It went over on 24 of the other 60, by up to 1.97. All nights finished.
- Both tests of users passed on seeds 9301 to 9304, for 90 s each, with 8,139 answers checked.
- No overrun of P6 in 12,747 is no proof: on a starved machine it rests on a margin, and 20 of 6,980 moves in `faults` still lost over 0.1 s, at an interval of 0.6 s.

On `a0d116f`, which differs only in how long a moved job may take to save, `reclaim-wave` 9201 and 9202 ran alone at `--scale 0.5 --regions 12`. They had no violation, no try charged and no breach of P6, and retries added 0 and 0.5% to origin bytes.

## Caches

On 32-core AMD EPYC virtual machines, over loopback. Each figure is the median of three runs, with their range. The baseline is commit 2405c8d, on the same machine.

`tessbench cache serve --data 1GiB --duration 2s`: each server on 4 cores, 64 readers on the other 28, all data in memory, in GB/s.
The peers serve HTTPS to readers that verify nothing; tess's readers decrypt and prove every block.

| | Whole 64 MiB files | 1 MiB ranges | 64 KiB ranges | 64 KiB, unaligned | Serves a damaged block |
|---|---|---|---|---|---|
| **tess** (0e30d3d) | **5.6** (5.5 to 5.7) | **6.5** (5.7 to 6.9) | **3.5** (3.4 to 3.7) | **2.1** (2.1 to 2.2) | no |
| Baseline | 6.1 (6.1 to 6.5) | 6.1 (6.0 to 6.1) | 3.3 (3.3 to 3.4) | 2.0 (1.9 to 2.1) | no |
| XCache 5.9.2, `pfc.cschk cache net` | 1.8 (1.7 to 1.9) | 1.7 (1.6 to 1.8) | 1.0 (1.0 to 1.0) | 1.0 (1.0 to 1.0) | no |
| XCache 5.9.2 | 3.7 (3.4 to 3.9) | 3.3 (3.2 to 3.5) | 1.5 (1.5 to 1.5) | 1.4 (1.4 to 1.4) | yes |
| nginx 1.22 | 3.0 (3.0 to 3.0) | 3.0 (3.0 to 3.1) | 2.1 (2.1 to 2.1) | 2.2 (2.2 to 2.3) | yes |

An unaligned range costs tess two whole blocks.

The other parts of `tessbench cache`, which have no peer. Those marked * had `--dir /dev/shm`, and 8 or 16 cores of a machine with other work.

| Part | Measures | tess | Baseline |
|---|---|---|---|
| `fill`* | Share of a 150 ms link that one reader's cold files use, at 1 MB/s (`--link-rates`) | 0.94 (0.92 to 0.94) | 0.67 (0.63 to 0.78) |
| | At 12.5 MB/s | 0.97 (0.97 to 0.98) | 0.66 (0.63 to 0.67) |
| | At 125 MB/s | 0.96 (0.94 to 0.96) | not run |
| | The same three for the first 20 s after the link was idle (one run each) | 0.90, 0.91, 0.84 | 0.70, 0.71, not run |
| `disk` | GB/s from 2 GiB dropped from memory, 16 readers | 3.5 (3.0 to 3.6) | 3.4 (3.3 to 3.6) |
| | The disk itself with 16 readers: direct; through the page cache | 2.8 (2.6 to 3.2); 4.2 (3.7 to 4.2) | 2.7 (2.6 to 2.9) |
| | One reader | 1.2 (1.0 to 1.5) | 1.0 (1.0 to 1.0) |
| | The disk itself with one reader: direct; through the page cache | 2.7 (1.8 to 2.9); 3.5 (2.8 to 3.5) | 1.9 (1.9 to 2.0) |
| `serve` | GB/s to one reader from memory (`--readers 1 --data 512MiB --duration 500ms`) | 1.5 (1.3 to 1.5) | 1.3 (1.2 to 1.3) |
| `start`* | Seconds from starting a cache with a million small files to the first verified read | 0.60 (0.59 to 0.67), in 313 MB | 0.71 (0.62 to 0.74), in 315 MB |
| `crowd` | GB/s to 2,000 readers of one file, from one cache on one core | 2.2 (2.1 to 2.3) | 2.4 (2.1 to 2.5) |
| | From four such caches | 7.2 (6.8 to 7.2) | 6.7 (6.4 to 6.9) |
| `large`* | Seconds for a job on a cold 20 GB file through a 2 GB cache, staged; streamed | 48 (45 to 51); 47 (39 to 49) | 63; 38 (one run) |
| | Peak MB over all those jobs: origin, cache, pilot | 153, 324, 62 | 136, 86, 65 |

- One reader does not reach a fast disk's speed: its connection carries little more from memory. A read of 8 MiB or more is spread over about three cores at each end, while they are to spare.
- A cache's memory during a fill follows what it has in flight on the link, not the file's size. It peaked at 304 MB with a 3 GB file at 0.4 to 0.7 GB/s, and at 93 MB with a 5 GB file at 0.1 GB/s (one run each).
- `fill` needs a network of its own: `unshare -rn tessbench cache fill`. It uses real TCP with CUBIC, 9,000-byte packets and a router queue of one round trip.
  BBR and shorter queues did worse in trials, and links over 1 Gb/s have been tried only in simulation. The baseline ran under the newer commit's `fill`, since its own left TCP out.
- With its folder on disk, and the index dropped from memory, `start` took 1.2 s (1.0 to 1.2) at an earlier commit.

## Commands

By `examples/time-commands.sh`, on a local grid of 32 slots that shares 32 AMD EPYC cores and one disk with the client.
Each job prints one line. The range of three runs:

| Command | 10 jobs | 100,000 jobs |
|---|---|---|
| `submit --count` | 22 to 27 ms | 40 to 55 ms |
| `wait`, which is the time to run them | 33 to 43 ms | 48 to 50 s |
| `status` | 20 to 22 ms | 21 to 25 ms |
| `jobs --json` | 23 to 25 ms | 1.0 to 1.2 s |
| `logs` | 33 to 34 ms | 4.7 to 5.0 s |
| `get` | 34 to 36 ms | 14.6 to 17.7 s |
| `get` again, which checks the files and writes none | 36 to 45 ms | 4.7 to 5.3 s |
| `submit --file`, with every job listed | | 1.7 to 1.9 s |
| `submit --condor` | | 1.9 to 2.1 s |

`dataset add --from` took 15 to 19 s for a replica dump of 1M files.

## What a reclaim costs

All on a 32-core AMD EPYC virtual machine, held to 16 cores.

**At the default settings, in real time:** 21 jobs with 100 MB of state and a slot always free in their region, interrupted at moments
spread evenly over the interval. One run of 16 minutes, with the disks in memory; median and range of seven jobs each.

```sh
tessbench replay internal/bench/replay/testdata/real-time-reclaims --work /dev/shm/work --out out
```

| The machine | Work lost | Bound again after | Running again |
|---|---|---|---|
| Gives 30 s of notice | 0.00 s | 0.6 s (0.4 to 1.2) | 1.0 s (0.8 to 1.6) after the program exited |
| Is killed, which closes its connection | 142 s (21 to 262) | 30.3 s (30.1 to 30.5) | 0.5 s (0.4 to 0.6) after binding |
| Freezes | 155 s (35 to 276) | 45 s (41 to 54) | 0.5 s (0.4 to 0.8) after binding |

On cores shared with starved replays, at a load of 500 to 700, a job with notice lost nothing and ran again after 1.7 s (0.8 to 3.4). Three of the seven missed the aim of 2 s.
Binding took no time; storing the 100 MB took 0.3 to 0.7 s, and loading it and starting 0.5 to 2.9 s.

**In a scaled night**, where the interval is 1.2 s, the notice 0.12 s and the lease 2 s. Slots are full there, so a resume includes the wait for one.

```sh
tessbench generate reclaim-wave SEED wave --scale 0.5 --regions 12 && tessbench replay wave --work /dev/shm/work --out out
```

One run each. The starved ones are of commit `3b59ced`, which gave a moved job less time to save, and the other of `19854ce`. Starved pilots lose their leases, which adds interruptions.

| | Seed 9003 on 14 cores | Seed 9003 on 7 | Seed 3 on 7 |
|---|---|---|---|
| Sleepers woke late by, at p99 | 10 ms | 196 ms | 159 ms |
| Interruptions; moves by the scheduler; those that cost over one save | 90; 773; 0 | 868; 491; 0 | 965; 425; 0 |
| Work lost by a move, mean and p99 | 0, 0 s | 0.03, 0.89 s | 0.02, 0.82 s |
| Work lost without notice, mean and p99, in intervals | 0.58, 0.99 | 0.10, 0.79 | 0.11, 0.81 |
| Tries used; stale results, all rejected | 0; 2 | 0; 175 | 0; 254 |
| Origin bytes read only by retries, against an aim of 1% | 0 | **2.3%** | 0.4% |

At full size on all 32 cores, in the second release (seeds 301 to 303, 619 interruptions), none cost over one save or a try, none with notice lost any work, those
without lost 0.53 to 0.63 intervals on average, and retries added 0 to 0.3% to origin bytes. In `night` (seeds 301 to 305), where
machines go all night and move between regions, retries added 0.7 to 2.6%.

## Checkpoints

On 16 cores of an AMD EPYC virtual machine.

Storing a save on two caches takes 0.48 ms for 256 bytes (0.45 to 0.67) and 2.0 ms for 400 KiB (1.9 to 2.2): the median and range of three runs of
`go test -run xxx -bench . ./internal/data/checkpoint`, with TLS over loopback.

`faults` puts one region's disks back to time 0 in each night. These are seeds 6101 to 6104 at commit `672033b`, which added the copy outside the
region, and just before it. All eight ran at once, which saturated the machine.

```sh
tessbench generate faults SEED night --scale 0.12 --regions 6 --length 0.5
tessbench replay night --out out --max-queued 300 --exit-on-save 10
```

| | Without | With |
|---|---|---|
| Intervals redone by an interrupted job: range of the nights' means | 1.09 to 1.43 | 0.39 to 0.94 |
| Interruptions and moves; those that cost over one save | 1,593; 71 | 1,438; 38 |
| Bytes that left the regions | 236 MB | 254 MB |

## Trivial jobs

`taskset -c 0-15 tessbench jobs --repeats 1 --slurm peers/slurm.sh` runs 20,000 `/bin/true` jobs through `tess submit` and `tess wait` on
64 slots, with the whole grid on the same 16 cores: TLS, fsync, three matchmakers, two copies of each output, isolation. Slurm then runs 2,000. Median and
range of three runs of commit `12a866e`, in turn with the first release, on an otherwise idle AMD EPYC virtual machine.

| | tess | First release | Slurm 22.05, tuned | Aim |
|---|---|---|---|---|
| Jobs a second | 2,236 (2,053 to 2,386) | 1,901 (1,892 to 2,259) | 62 (62 to 62) | 1,500 |
| From starting the submit command to the program's start, on an idle grid | 42 ms (34 to 45) | 43 ms (39 to 48) | 2.0 s | 50 ms |
| CPU a job: pilot, cell and program | 3.4 ms (3.2 to 3.6) | 3.8 ms (3.2 to 3.8) | | |
| CPU a job: relays, matchmakers, stores | 3.0 ms (2.9 to 3.3) | 3.6 ms (3.2 to 3.7) | | |

Streaming a 21 GB file and staging a 4 GB one took a pilot to 35 MB at most.

All the cells on a machine are built under one lock of the kernel's, and each holds it for about 0.3 µs per thread on the machine. That matters only where hundreds of
pilots share a kernel, as in a replay. With about 20,000 threads on 32 busy cores, the median job took 0.5 to 6 s to start; with 9,000, 0.08 s.

HTCondor 23.9.6, set up by `peers/htcondor.sh` with its state in memory, started a job in 97 ms (94 to 100) in the same runs. It did not finish 2,000 jobs within
the 50 s allowed. That script may not get the best from it, so no rate is claimed. `--htcondor peers/htcondor.sh` adds it to the benchmark.

`--reclaim` also takes the machine from a job with 100 MB of state; what a reclaim costs has such figures.

## The queue

On a 32-core AMD EPYC, with three matchmakers on one disk. Ranges are over three runs, and commands are timed from start to exit.

| `go test ./internal/control/userapi -run - -bench` | Measures | Result |
|---|---|---|
| `DeepQueue -benchtime 1x` | `tess submit` of 100,000 four-file jobs, 100 times | mean 159 to 174 ms, worst 236 ms |
| | `tess status` with those 10M queued | mean 27 to 28 ms, worst 34 ms |
| | The leader's growth in resident memory | 15 to 17 B a job |
| `Million -benchtime 1x` | Adding 1M files with scattered paths | 14.1 to 15.3 s |
| `Million -benchtime 35x` (one run, on a busy machine) | Each further million, up to 35M | 10 to 35 s |
| | The leader's resident memory at 1M, 12M, 23M and 35M | 223, 457, 497 and 525 MiB |
| `Overload -benchtime 20x` (on 10 shared cores) | 2,000 callers of one user flood a queue that takes 400 of their tasks | 8,400 to 11,000 refused, all with a time; no election; a matchmaker's peak 500 to 578 MiB |
| | Another user's 20 jobs meanwhile, from submit to done | worst 0.27 to 0.47 s; up to 10.5 s with the cores saturated by other work |
| | The same from 200 users | 55,000 to 56,000 refused, all with a time; no election; peak 1.9 to 2.0 GiB; the other user's worst 1.4 to 3.6 s |
| | A flood of 250,000 refusals (one run) | peak 2.2 GiB. About half is garbage: with `GOGC=100` the peak is 1.1 GiB. |

The machine alone, with 10M jobs of 4,000 users queued, 250,000 running, and every operation of a command on another task:

| `go test ./internal/control/queue -run - -bench` | Measures | Result |
|---|---|---|
| `Jobs -benchtime 300000x` | Jobs started and committed, without the log | 22,000 to 30,000 a second |
| `Restart -benchtime 1x` | Heap | 21 B a job |
| | Loading it after a restart; handing it to a new leader's scheduler | 1.7 to 2.1 s; 48 to 92 ms |

## Factories

`tessbench replay --factory` takes a scenario's pilots as machines on offer, and runs a real factory for each site and machine shape.
The cycle is a tenth of the save interval, but at least a quarter of the lease: 0.5 s here. `pilot.idle` is one cycle, which is the default
two minutes at 1/240 scale. A pilot's time runs from the request for it to its exit.

```sh
tessbench generate stampede SEED s --scale 0.25 --length 0.5 && tessbench replay s --out o --factory
```

Seeds 301, 302 and 303, which nothing was tuned on, with about 250 slots. For each seed the three replays shared a 32-core AMD EPYC
virtual machine, and kept it 62 to 70% busy. None had a violation. The worst of each three is in bold.

| | `night` | `stampede` | Aim |
|---|---|---|---|
| Slots filled three cycles after an offer, where warm work waited, % | **99.9**, 100, 100 | 100, 99.9, **99.4** | over 90 |
| Pilots' slot time with no job bound, % | 4.1, **4.1**, 4.1 | 4.4, **4.4**, 2.7 | under 5 |
| The part of that in pilots with no job at all | **2.2**, 1.6, 2.0 | **2.2**, 1.8, 0.8 | |
| Seconds to finish | 87.1, 87.1, 87.0 | 92.5, 90.8, 86.4 | |
| Over the lower bound | 1.20, **1.24**, 1.23 | **1.30**, 1.28, 1.20 | |
| Seconds to finish with every pilot always there | 87.1, 83.9, 84.1 | not run | |

So with factories `night` ends 0 to 4% later, and borrows 5 to 7% less slot time. A pilot's start counts as idle, so a saturated machine
raises the figure: it was 5.3 and 5.5% in two replays whose 16 cores were saturated for a third of the time.

A pilot cannot give back idle slots while it runs a job that cannot save, or one that fits on no other pilot.

## Stores

Median and range of 3 runs on an otherwise idle 32-core AMD EPYC virtual machine. The clients and all servers share one process and
one ext4 disk, and talk TLS over loopback. An upload includes hashing, both copies and both fsyncs.

```sh
go test -run xxx -bench . -benchtime 3s ./internal/data/store
```

| What | Median | Range |
|---|---|---|
| One 200-byte upload at a time | 1.19 ms | 1.17 to 1.24 |
| 200-byte uploads from 128 clients | 15,500 a second | 15,000 to 15,700 |
| 32 KiB uploads from 128 clients | 7,900 a second | 7,200 to 8,000 |
| 64 MiB uploads from 4 clients | 504 MB/s | 444 to 573 |

## The web page

With 9.7M jobs queued and a dataset of 1M files, by `examples/time-commands.sh` on a local grid on 32 AMD EPYC cores. The range of three runs:

| | |
|---|---|
| Tasks, a task, its failed jobs, or the grid, fetched with curl | 14 to 19 ms |
| Datasets | 24 to 33 ms |
| 10,000 jobs of `true`, with nobody watching | 4.5 to 5.4 s |
| The same, while up to 100 views a second are fetched (about 300 open pages) | 4.8 to 5.4 s |

## The control plane

Everything shares one virtual machine on an AMD EPYC, and one disk. Figures are the median and range of three runs on 32 otherwise
idle cores, unless marked. Each measurement lasts 10 s.

### 250,000 pilots, 400,000 jobs queued

`tessbench control --pilots 250000 --queued 400000 --duration 10s --failover`, once with `--reclaim` too

| | Result | Baseline, `2405c8d` | Aim |
|---|---|---|---|
| Starts and commits a second | 24,300 (23,000 to 27,900) | 480 (9 to 1,200) | 10,000 |
| All pilots matched | 29 s (20 to 30) | 36 s (33 to 71) | |
| Match latency, median | 19 ms (15 to 22) | | |
| Match latency, p99 | 43 ms (43 to 46) | 8.8 s (5.5 to 20) | 50 ms |
| Leader killed: backlog gone | 18 s (17 to 20) | | |
| Leases lost | 0 | | 0 |
| Leader's memory: growth per queued job | 139 B (138 to 149) | | 300 B |
| Leader's memory: highest | 3.7 GB (3.6 to 3.8) | 2.8 GB | 8 GB |
| 6,251 of a site's 20,834 pilots reclaimed in a minute, one run | All jobs bound again; match p99 43 ms | | All; latency held |
| Stale results of 2,084 of them that committed | 0 | | 0 |

At full speed the leader keeps 5 to 6 cores busy, the followers 3 to 4, the relays 5 and the simulation 4.
With all of it on 16 cores, one run gave 18,200 a second and a p99 of 98 ms, which **misses** the aim.

### 20,000 pilots

`tessbench control --pilots 20000 --queued 10000000 --duration 10s --lease 10s --failover`, and
`tessbench control --pilots 20000 --queued 400000 --duration 10s` on 16 cores while the other 16 were busy. The baseline was not measured with these.

| | 10M queued | 400,000 queued, 16 cores | Aim |
|---|---|---|---|
| Starts and commits a second | 32,100 (28,800 to 32,200) | 22,000 (20,800 to 22,800) | 10,000 |
| All pilots matched | 3.4 s (2.3 to 4.3) | 3.8 s (3.7 to 4.3) | 10 s |
| Match latency, median | 7 ms (5 to 14) | 11 ms (8 to 13) | |
| Match latency, p99 | 39 ms (33 to 82) | 50 ms (43 to 75) | 50 ms: **not in every run** |
| Leader killed: commits resume | 0.74 s (0.67 to 0.75) | | 5 s |
| Leader killed: bindings resume; backlog gone | 1.4 s; 2.5 s (2.3 to 2.6) | | |
| Leases lost | 0 | | 0 |
| Leader's memory: growth per queued job | 92 B (75 to 98) | 193 B (180 to 210) | 300 B |
| Leader's memory: highest | 1.9 GB (1.8 to 2.0) | 1.2 GB (1.1 to 1.3) | 8 GB |
| Submitting 100,000 jobs over a dataset | 66 ms (56 to 84) | 78 ms (66 to 96) | 0.5 s |
| The calls of `tess status` under load, p99 | 3 ms (3 to 7) | 6 ms (5 to 6) | 50 ms |

In the run with 82 ms the machine's host withheld 1.9 cores, which the benchmark prints as `match_stolen_cores`; in the other two, at most 0.12.

### Losing the leader

`tessbench control --pilots N --queued 400000 --duration 4s --outages kill,pause,cut,kill,pause,cut,kill,pause,cut`, with everything on 16 cores while the
other 16 were busy. Jobs end at 10,000 a second. Times run from the fault until a report sent after it is committed, as pilots see it. Median and range of the three faults of a kind in one run.

| Pilots | The leader is | First commit | A commit from each of the 12 regions | First binding |
|---|---|---|---|---|
| 250,000 | Killed | 1.9 s (1.7 to 2.0) | 2.0 s (1.8 to 2.8) | 2.9 s (2.3 to 2.9) |
| | Paused | 1.9 s (1.7 to 2.0) | 2.0 s (2.0 to 2.1) | 2.2 s (2.1 to 2.3) |
| | Cut off | 1.8 s (1.6 to 2.0) | 2.0 s (1.9 to 2.7) | 2.6 s (2.4 to 2.9) |
| 20,000 | Killed | 0.4 s (0.3 to 0.6) | 1.4 s (0.4 to 1.6) | 0.5 s (0.4 to 0.7) |
| | Paused | 1.4 s (1.4 to 1.8) | 1.9 s (1.9 to 1.9) | 1.9 s (1.9 to 2.1) |
| | Cut off | 1.5 s (1.2 to 1.6) | 1.9 s (1.9 to 1.9) | 2.7 s (2.5 to 3.0) |

The aim is 3 s for commits. A silent leader is replaced after 1 to 1.5 s, and relays give it up after 1.8 s. With 250,000 pilots the new leader's
reading of the running jobs takes about as long, however the old one went.

### A long run

`tessbench control --pilots 5000 --queued 400000 --duration 3s --rate 2000 --relays 1 --soak 25m`, once, on 4 cores of an overloaded machine
with the state in memory: 1.5M jobs committed. The leader's highest memory in each tenth was 898, 833, 810, 966, 897, 866, 788, 790, 786 and 789 MB.

### A relay with a connection for each pilot

`tessbench control --pilots 10000 --connections 10000 --regions 1 --relays 1 --rate 833 --duration 10s`, once, on 16 cores: one relay on two
cores carried 14,100 jobs a second, pings included, in at most 790 MB. Its share of the peak above is about 420 a second, at which the p99 was 4 ms.

### A catalogue of 35M files

`tessbench control --catalogue 35000000 --replace`, once, on a busy machine: the leader held 320 MB with the catalogue loaded and
978 MB at most, with 400,000 jobs queued and 20,000 pilots. Each disk held 1.8 GB. An emptied follower had the whole state after 83 s,
using 642 MB, while 5,000 jobs committed a second.

### HTCondor

`peers/htcondor.sh deep DIR 400000` queues jobs that fit no slot in one schedd of HTCondor 23.9.6, with its state in memory. Median and range of three runs, on a machine that was about half busy.
These jobs have no inputs, and no pilots run, so the comparison is rough.

| | HTCondor | tess, from the tables above |
|---|---|---|
| Submitting | 84 s (84 to 92) for 400,000 | Under 0.1 s for 100,000 |
| Memory a queued job | 3,265 B | Under 200 B |
| Status | 5.9 s (5.8 to 6.4) | Under 10 ms, for one task |
| Back at work | 6.7 s (6.4 to 8.3) to answer after a restart | About 2 s to commit after the leader's death |

## Nights on real processes

Finish times are over the scenario's lower bound, which no scheduler can reach. The scheduler was tuned on seeds below 100.
Links has more scenarios, the other policies and the full size, in virtual time.

### Real processes

`tessbench generate NAME SEED DIR && tessbench replay DIR --out OUT --work /dev/shm/w`: 1,000 slots, 12 regions, about 7,400 jobs of 18 s, and a bound of about 143 s.
The median of seeds 301 to 305, and the worst, on commit `19f578b`. No run had a violation. The machines had 32 cores of an AMD EPYC, and were a third to a half busy on average.
One ran `stampede` and two seeds of `reclaim-wave`, and another, on which jobs started more slowly, ran the rest.

| | Aim | `night` | `stampede` | `reclaim-wave` |
|---|---|---|---|---|
| Finish | 1.25 | 1.20 (1.27) | **1.26** (1.34) | 1.15 (1.17) |
| Bound slot time stalled, % | 1 | **2.6** (2.8) | 0.9 (1.05) | **1.6** (1.7) |
| Of that, starting jobs in the first 10 s | | 1.5 (1.9) | 0.3 (0.4) | 0.9 (1.2) |
| Of that, reading inputs | | 0.3 (0.4) | 0.1 (0.2) | 0.2 (0.3) |
| Bytes in over bytes read, % | 3 | 2.3 (2.4) | 2.7 (2.9) | 2.4 (2.5) |
| Worst region's refetch | 1.05 | 1.00 (1.00) | 1.00 (1.00) | 1.00 (1.01) |
| Free slot's wait, p99, s | 0.1 | **1.8** (1.9) | **8.3** (19) | **2.0** (2.5) |
| The same, settled | | 0.18 (0.94) | 5.3 (12) | 0.10 (0.11) |
| Small task's extra, p99, s | 18 | 7.8 (10) | 9.3 (16) | 9.4 (18) |

That commit built sandboxes without `pivot_root`, which tess uses, so the first 10 s may stall up to twice as much as shown.
A night has 1,000 to 1,800 displacements, which lose 1 ms of work each at most on average.
From its joining to the bound, the new link in `stampede` was 93 to 98% busy. The other regions' slots computed 97 to 99% of that time, and 96 to 98% just before.
With `--policy warm-first --limit 385`, `night` 301 had 17 jobs left at 385 s and had stalled 47% of its bound slot time; `planned` finished it in 173 s, on the other machine.

The figures in bold miss their aims:

| Aim | Cause |
|---|---|
| `stampede` within 1.25 | The bound has the new region's 400 slots computing at once. Its link needs 40 to 60 s to fill them, and cannot keep them full to the end. |
| Under 1% stalled | The time from a binding to the program's start counts. At time 0 one machine starts 290 pilots and 1,000 jobs at once. |
| A free slot's wait, in `night` and `reclaim-wave` | A pilot's own start counts, and so does a job that cannot save while it is kept off a reclaimable machine. The settled figure leaves both out. |
| The same in `stampede` | The figure adds up all of a pilot's waits until it gets a job. While the new region fills, a job is bound 0.15 to 0.3 s after its last block is sent, or about 1 s if it reads only parts of files. Each of those delays counts for every idle pilot. |

### Against the last release

`388c7bb` and `a0d116f` took turns on a 32-core AMD EPYC virtual machine, both under the latter's `tessbench`: `generate night SEED DIR --scale 0.5 --regions 12`, then `replay DIR --tess PATH`. No run had a violation.

| Seeds 701, 702, 703 | `388c7bb` | `a0d116f` |
|---|---|---|
| Seconds to finish | 185, 203, 174 | 179, 213, 173 |
| Over the bound | 1.28, 1.42, 1.22 | 1.24, 1.49, 1.21 |
| Bound slot time stalled, % | 3.4, 1.4, 1.7 | 2.3, 10.5, 2.2 |
| Seconds that the machine's cores waited for its host's | 342, 714, 288 | 1,081, 1,487, 236 |

The difference is within the noise. Only the slowest run was warned of a saturated machine.

### Against the baseline

Commit `e7eefe2` and the baseline, `2405c8d`, whose policy is `warm-first`, took turns on an otherwise idle machine with 32 cores of an AMD EPYC. Each built its own `tessbench`, ran
`generate NAME SEED DIR --scale 0.25 --regions 6 --length 0.5`, which gave both the same files, and then `replay DIR --out OUT --work /dev/shm`, both scenarios at once.
Both had a lease of 2 s: the baseline's least lease was raised from 1 s in `internal/bench/scenario/settings.go`. Every run is shown, and none had a violation or a warning.

| Seeds 311, 312, 313 | `night`, baseline | `night` | `stampede`, baseline | `stampede` |
|---|---|---|---|---|
| Seconds to finish | 199, 271, 175 | **89, 100, 88** | 242, 230, 247 | **93, 108, 103** |
| Over the bound | 2.81, 3.84, 2.44 | 1.26, 1.42, 1.23 | 3.36, 3.15, 3.45 | 1.29, 1.48, 1.44 |
| Bound slot time stalled, % | 44, 63, 38 | 1.8, 1.6, 2.0 | 63, 63, 65 | 1.8, 1.8, 1.8 |
| Bytes in over bytes read, % | 2.2, 3.4, 2.1 | 2.5, 2.4, 2.3 | 3.8, 3.1, 3.5 | 2.7, 2.5, 2.8 |
| Small task's extra, p99, s | 102, 97, 33 | 4.1, 18, 5.8 | 98, 147, 3.7 | 2.4, 17, 3.4 |
| Free slot's wait, p99, s | 9.4, 3.8, 1.5 | 0.4, 3.4, 0.4 | 3.6, 0.3, 2.9 | 7.6, 8.1, 10 |
| Machine saturated, % of the run | 3.9, 0.4, 0.3 | 0, 0, 0 | 3.2, 0.2, 0.4 | 0.6, 0.5, 0 |

Seed by seed, `night` ends 2.2 times sooner (2.0 to 2.7) and `stampede` 2.4 times (2.1 to 2.6). In `stampede` a free slot waits longer, and two `night` seeds bring in a tenth more bytes.

Three other differences favour the newer commit, by amounts that these runs do not separate:

- Its link shaper lets a sender that was woken late make up 50 ms, against 5 ms in the baseline's. Sleepers woke 6 to 15 ms late at p99 in the baseline's runs, or 36 ms on seed 311,
  when the virtual machine also waited for its host's cores. In the newer commit's runs they woke under 3 ms late.
- The baseline's jobs exit and restart at each save; the newer ones save on a signal.
- It built sandboxes without `pivot_root`, which the baseline and the current commit use, so its first jobs may have started sooner.

## Nights in virtual time

These are of commit `2ffddb7`, in virtual time; scheduling has those of real processes. `tessbench simulate` runs the real scheduler against
modelled pilots, caches and links. It leaves out start-up, and faults of anything but pilots and whole regions. Finish times are over the scenario's lower bound, which
no scheduler can reach. The planner was tuned on seeds below 100.

### 1,000 slots

`tessbench simulate NAME --policy planned,warm-first --seeds 301,302,303,304,305`: the median, and the worst. A run that does not finish counts as 7, and
`blind` finishes neither `night` nor `stampede`. The last four columns are for `planned`.

| Scenario | `planned` | `warm-first` | Stalled, % | Bytes in over bytes read, % | Worst refetch | Small task's extra, p99, s |
|---|---|---|---|---|---|---|
| `night` | 1.23 (1.30) | 3.32 (4.45) | 0.01 (0.03) | 2.3 (2.4) | 1.00 (1.00) | 8 (11) |
| `stampede` | 1.25 (1.36) | 6.33 (6.98) | 0.02 (0.05) | 2.6 (2.9) | 1.00 (1.00) | 10 (12) |
| `reclaim-wave` | 1.13 (1.19) | 3.35 (5.25) | 0.01 (0.04) | 2.3 (2.5) | 1.00 (1.00) | 7 (9) |
| `deep-queue` | 1.12 (1.14) | 4.33 (4.74) | 0.01 (0.01) | 2.2 (2.3) | 1.00 (1.00) | 6 (9) |
| `small-caches` | 1.82 (1.95) | 7.00 (7.01) | 0.07 (0.08) | 3.8 (4.0) | 1.02 (1.03) | 60 (65) |
| `cold-work` | 1.21 (1.26) | 3.67 (4.72) | 0.01 (0.02) | 2.3 (2.7) | 1.00 (1.00) | 9 (11) |
| `split-inputs` | 1.25 (1.39) | 3.59 (3.78) | 0.05 (0.05) | 2.4 (2.6) | 1.00 (1.00) | 12 (20) |
| `rare-shape` | 1.12 (1.21) | 3.54 (4.52) | 0.01 (0.06) | 2.3 (2.3) | 1.00 (1.00) | 7 (10) |
| `slow-links` | 1.20 (1.30) | 7.00 (7.01) | 0.01 (0.05) | 1.9 (1.9) | 1.00 (1.00) | 6 (8) |
| `wrong-estimates` | 1.13 (1.20) | 3.66 (3.89) | 0.01 (0.09) | 2.3 (2.4) | 1.00 (1.00) | 8 (28) |
| `equal-users` | 1.12 (1.16) | 2.69 (3.03) | 0.00 (0.02) | 2.3 (2.4) | 1.00 (1.00) | 0 (0) |

Five seeds say little: on 24 more (501 to 524) the means are 1.16 for `night` and 1.27 for `stampede`, which misses the aim of 1.25. Its new link is 94 to 99% busy. The bound has the new region computing at once,
but its link must bring some ten neighbouring files before most jobs can start, and needs about a minute to fill it.
`small-caches` is held up by the links, which must also bring back what was evicted; its bound leaves that out.
In `equal-users` the user with most slot time in the first half of the night has 6% more than the one with least, and 12% at worst.

### Small caches

`cmd/tessbench/testdata/late_tasks.py` draws nights for one to three regions whose caches hold 20 to 80% of the data, a few to a few dozen files each, with 30 to 90% of the tasks arriving late.
It also runs each through a plain scheduler, the witness, which pools a region's caches and has no faults. These are seeds 5001 to 5200, which were not used in tuning, on commit `b448dac`.

| Nights | The witness is within 1.3: number | Over 1.3, and the worst | The same for `388c7bb` | It is not: number | Over 1.3, and the worst | The same for `388c7bb` |
|---|---|---|---|---|---|---|
| Jobs read one to five files, whole or in part | 767 | **3**; 1.41 | 8; 1.49 | 33 | 9; 1.42 | 23; 1.58 |
| Each job takes 50 to 90% of a cache | 171 | **7**; 1.52 | 5; 1.54 | 29 | 15; 2.28 | 14; 2.27 |

These nights take 25% longer than on `388c7bb` with one region, 11% with two and 2% with three, mostly in waiting for a lull. `night` and `small-caches` take the same time on both.

No scheduler that finishes the work can keep the bound for every workload: a user who goes round a dataset larger than all the caches, sending each task when the last has ended, forces a fetch for every round.

### Full size

`tessbench simulate NAME --full-size --seeds 301`, at commit `8a09788`: 250,000 slots, 12 regions of 0.5 PB behind 10 Gb/s links, and a bound of 9.9 h. One run each, side by side on
a busy AMD EPYC. Each takes about a quarter of an hour and 6 GB.

| | Jobs | Finish | 90% of the work at | Stalled | Bytes in | Worst refetch | Small task's extra, p99 | Scheduler's time | Its longest call | Heap, the model's included |
|---|---|---|---|---|---|---|---|---|---|---|
| `night` | 1.86M | 1.56 | 11.0 h | under 0.01% | 2.2% | 1.00 | 6 min | 400 s | 0.16 s | 2.2 GB |
| `stampede` | 1.90M | 1.60 | 10.1 h | under 0.01% | 1.6% | 1.00 | 6 min | 390 s | 0.12 s | 2.1 GB |

The scheduler's time is about 1% of one core over the night. Both runs miss 1.25, and seeds differ much: `stampede` 1 took 1.34 on `e584f05`.

- In `night`, slots move to regions whose links cannot feed them. Those links are 90 to 99% busy, and from the eighth hour over a fifth of all slots are idle.
- In `stampede` the new link is 98% busy, and 99% of the jobs are done within 1.16 times the bound. The last 500 jobs take three more hours: they are long,
  and start only at about the bound, because their data is in two overloaded regions. 208 of them cannot save, wait over three hours for one region's steady machines,
  and then start over when a reclaimable one is taken back; if their task could save, the night would end at 1.40.
