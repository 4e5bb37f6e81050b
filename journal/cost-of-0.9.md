# What the rules of 0.9 cost

Three copies, signatures, [the log's rule](log-rule.md) and pacing were each measured on a crowded machine. Here release 0.8.0 (`ad5bc51c`) and `0a5a815c` ran in turn on a 32-core VM that ran nothing else.
Each used its own `tessbench`, on seeds that nothing was tuned on, and both generated the same jobs and events.

```sh
tessbench generate night SEED night --divisible 0.7 --scale 0.12 --length 0.5 --data 0.5
tessbench replay night --out out --work /dev/shm/w --limit 125
tessbench control --pilots 5000 --queued 100000 --users 400 --relays 1 --connections 200 --duration 3s --rate 4000 --seed SEED --json --dir /dev/shm/c
```

These are all six runs. Each cell has 0.8.0 and then the new build. No replay broke a promise.

| Measure | Seed 68221 | Seed 68222 | Seed 68223 |
|---|---|---|---|
| Finish over the bound | 1.25, 1.36 | 1.49, 1.17 | 1.53, 1.57 |
| MB into the regions | 56.2, 57.7 | 61.3, 46.4 | 71.2, 70.4 |
| CPU seconds of pilots and their jobs | 349, 346 | 1,209, 515 | 383, 388 |
| Of matchmakers | 89, 100 | 100, 115 | 108, 113 |
| Of relays | 16, 24 | 23, 29 | 20, 29 |
| Of caches | 61, 68 | 72, 79 | 78, 87 |
| Of stores | 16, 18 | 21, 21 | 19, 21 |
| Of origins | 7, 8 | 8, 9 | 9, 9 |
| `control`: commits a second | 35,000, 30,300 | 21,500, 17,800 | 35,400, 27,000 |
| Its median latency of a match, in ms | 3.7, 4.5 | 10.2, 7.4 | 3.6, 4.1 |
| Its latency at p99, in ms | 13, 22 | 61, 37 | 14, 22 |
| Share of the cores' time spent waiting for the VM's host | 0.1%, 0.1% | 11%, 13% | 1.4%, 1.4% |

The host disturbed the second pair, and 0.8.0's replay warned that the machine was saturated for 29% of the time. So that pair shows no gain.

- The control plane commits 13 to 24% less. That agrees with the quarter that the log's rule seemed to cost by itself, but the rules were not taken out one at a time here.
- The servers use 11 to 15% more CPU, and relays grew most for their size. With the pilots, an undisturbed night uses 5% more.
- The two undisturbed nights ended 9% and 2% later, and moved about the same bytes. Two pairs cannot tell that from chance.

This night writes little, so it says little about [the third copy](three-copies.md#what-it-costs), and we did not count the copies that it made. The outputs of `control` are made up, and are never stored.

## A later build, on nights and stampedes

After [checking only what was used](checking-what-was-used.md) and [plain blocks](plain-blocks.md), a replay was to take 0.7 of release 0.5's CPU, which is 0.54 of 0.8.0's. **It takes 1.09 to 1.25 times 0.8.0's.**
Release 0.8.0 and `c5130757` ran in turn on a quiet 32-core VM with AMD EPYC cores. Each replayed both scenarios side by side, which kept under half of the cores busy on average and never saturated them.

```sh
go build -o bin/ ./cmd/tess ./cmd/tessbench
bin/tessbench generate NAME SEED s --divisible 0.7 --scale 0.12 --length 0.5 --data 0.5
time bin/tessbench replay s --tess bin/tess --out out --work /dev/shm/NAME --limit 170
```

These are all twelve replays. Each cell has 0.8.0 and then the new build. Both generated the same jobs, files and events, committed the same number of jobs, and broke no promise.

| | `night` 900101 | 900102 | 900103 | `stampede` 900101 | 900102 | 900103 |
|---|---|---|---|---|---|---|
| Finish over the bound | 1.51, 1.40 | 1.31, 1.44 | 1.30, 1.31 | 1.72, 1.79 | 1.54, 1.69 | 1.52, 1.84 |
| Seconds until 90% was done | 75, 77 | 79, 86 | 80, 86 | 93, 110 | 93, 95 | 91, 110 |
| Stalled share, in % | 4.2, 4.9 | 5.9, 8.3 | 4.0, 4.6 | 5.8, 6.0 | 4.2, 7.0 | 4.7, 6.9 |
| MB into the regions | 74, 62 | 54, 64 | 66, 63 | 84, 89 | 89, 93 | 70, 88 |
| CPU seconds of pilots and their jobs | 380, 412 | 362, 428 | 378, 424 | 394, 420 | 378, 456 | 398, 458 |
| Of matchmakers | 98, 110 | 94, 120 | 94, 112 | 126, 150 | 122, 154 | 122, 154 |
| Of relays | 19, 29 | 18, 31 | 18, 29 | 23, 37 | 22, 39 | 22, 38 |
| Of caches | 74, 73 | 55, 67 | 68, 75 | 83, 90 | 62, 78 | 62, 78 |
| Of stores | 18, 20 | 17, 21 | 17, 20 | 22, 26 | 21, 27 | 20, 26 |
| Of origins | 9, 11 | 8, 11 | 8, 11 | 9, 12 | 7, 12 | 8, 12 |
| **New over old, for all of those** | 1.09 | 1.23 | 1.15 | 1.12 | 1.25 | 1.21 |
| The same, for servers alone | 1.11 | 1.31 | 1.21 | 1.20 | 1.32 | 1.32 |
| CPU seconds of the harness, which are left out above | 91, 92 | 84, 95 | 88, 93 | 105, 113 | 102, 115 | 99, 115 |

The harness's row is what `time` gave, less the roles. The synthetic job is each build's own `tessbench`, and the report counts it with the pilots, so only the servers' rows are of the product alone.
The VM's host measured 1.08, 1.19 and 1.15 times the CPU for the three pairs. It disturbed 0.8.0's first run most, where the cores waited for 1.6% of their time, so the first pair probably flatters the new build.

- Five of six replays ended later, and all six stalled more and reached 90% later. A longer night costs the servers more, but the two nights that ended no more than 1% later still took 9 and 15% more CPU.
- Relays grew by 53 to 76%, and matchmakers by 12 to 28%. The changes were not taken out one at a time.
- The guess that cheaper checks and bytes would pay for the new rules was wrong for these scenarios. Their files are tiny, and their steps are short.

### What stands in the way

One more `night` 900102 of each build ran alone under `perf record -e cpu-clock -F 199 -g`. It took 636 and 746 CPU seconds, and finished at 1.27 and 1.36.
The samples came to only about a fifth of the replay's time, perhaps because many threads end within one period, so they are a hint and no account. These are sampled seconds, without the harness and its jobs.

| The innermost of our packages, or else Go's own work | 0.8.0 | `c5130757` |
|---|---|---|
| `trace`, mostly waiting for stops and `ptrace` | 9.5 | 14.0 |
| `sandbox`, mostly entering the root and starting the program | 6.6 | 11.5 |
| Initializing packages as a process starts | 6.5 | 9.7 |
| Go's scheduler and its monitor | 14.5 | 16.8 |
| HTTP | 7.1 | 8.6 |
| `local` and `sealed`, which read, check and encrypt bytes | 4.6 | 2.2 |
| All samples | 73 | 99 |

So the work on bytes halved, but it was 6% of the samples. Starting and tracing processes is a third, and it grew by half.
Initializing takes 8 to 11 ms in both builds (`GODEBUG=inittrace=1 tess version`, on a busy machine), which suggested more starts. So two more nights of each build ran side by side under `perf record -e dummy`, which lists every `exec`. None broke a promise.

| 0.8.0, and then `c5130757` | `night` 900102 | `night` 900103 |
|---|---|---|
| Finish over the bound | 1.27, 1.38 | 1.30, 1.37 |
| CPU seconds of servers, pilots and jobs | 582, 695 | 601, 694 |
| Jobs that were cut, of about 620 with steps | 138, 390 | 90, 382 |
| **Pieces** | 344, 2,106 | 348, 1,518 |
| Starts of `/proc/self/exe`, which is how supervisors start | 1,304, 2,419 | 1,232, 1,955 |
| Starts of the job's program | 10,022, 10,016 | 10,514, 10,524 |

The new planner cuts these nights into four to six times as many pieces for the same steps, and they end no sooner. Each piece needs a binding, a start and a commit, so this is the likeliest cause of the extra CPU.
It is not proved. The next measurement is the new build with the old number of pieces. Even that would only come back to about 0.8.0's cost: the aim needs a cheaper step, since pilots and jobs take about 40 ms for each start of a program.

## A million pilots arrived three times as slowly

Nobody had run `control` at its full size on 0.9. Release 0.8.0 and `f84c8545` ran it in turn on a 32-core VM, whose host disturbed the first and last pairs.

| `--pilots 1000000 --queued 10000000 --relays 1 --connections 1000 --duration 10s` | Seed 9401 | 9402 | 9403 |
|---|---|---|---|
| Seconds until every pilot had a job | 91, 237 | 56, 172 | 104, over 260 |
| Commits a second | 14,800, 8,800 | 18,900, 13,900 | 12,200, not reached |

A profile of the arrival had a quarter of the leader's time in Go's HTTP/2 server, which looks through all of a connection's open calls for each frame. That was an effect, and not the cause.
Each pilot's entry derived the grid's keys afresh, which was cheap while they were HMACs, and since [signatures](granted-rights.md) costs as much as signing. So entries came in faster than they left, and piled up on the benchmark's twelve connections.
The keys are now derived once for each state of the registry. With 300,000 pilots on a crowded machine, the arrival took 50 s before, 35 and 25 s after, and 17 s on 0.8.0, in one run each. One signature for each pilot is left.

## The last measurement before the release

The manual's figures for replays came from `1b25eaf3`, which had [a bug that slowed caches' fetching](hours.md#a-blind-test-four-of-five). So release 0.8.0 and `203ca314` ran in turn on a 32-core EPYC VM, on fresh seeds and with no warm-up.
Each run replayed `night` and `stampede` side by side, with [the commands above](#a-later-build-on-nights-and-stampedes), and then ran `control` at its full size for at most 170 s. These are all six runs, and none was repeated. A cell has 0.8.0 and then the new build.

| The whole run | First | Second | Third |
|---|---|---|---|
| Seconds for which the cores waited for the host | 3,410, 2,228 | 329, 81 | 16, 3 |
| Seconds for which they worked | 3,920, 5,062 | 4,440, 4,755 | 4,296, 4,323 |

**The host starved the first pair, and nothing in it finished.** After 162 s, 0.8.0 had committed 335 of `night` 7741's 986 jobs and 305 of the stampede's 893. Our time limit ended both replays before they wrote a report.
The new build had committed 783 and 639 at the limit of 170 s, in 322 and 1,304 pieces. Its servers took 262 and 230 CPU seconds, and its pilots and jobs 1,798 and 1,645. The machine was saturated for 95% of the time.
Its checker failed both for the jobs that were still queued, and for nothing else. The host withheld more from 0.8.0, so this is no gain. But it shows that 0.8.0 also collapses when it is starved, [as 0.9 did beside the peer](peer-twelve-nights.md#what-stands-in-the-way).

| | `night` 7742 | 7743 | `stampede` 7742 | 7743 |
|---|---|---|---|---|
| Finish over the bound | 1.156, 1.126 | 1.188, 1.109 | 1.685, 1.706 | 1.535, 1.458 |
| Seconds until 90% was done | 81, 77 | 76, 75 | 90, 87 | 95, 99 |
| Stalled share, in % | 7.7, 4.5 | 4.1, 3.9 | 8.6, 5.5 | 4.9, 5.1 |
| MB into the regions | 50, 49 | 48, 48 | 77, 80 | 88, 81 |
| Pieces | 284, 1,290 | 298, 1,321 | 1,508, 2,328 | 2,059, 2,073 |
| CPU seconds of pilots and their jobs | 514, 447 | 376, 353 | 539, 466 | 447, 406 |
| Of matchmakers | 96, 101 | 94, 94 | 132, 131 | 139, 118 |
| Of relays | 19, 22 | 17, 20 | 26, 30 | 27, 25 |
| Of caches | 67, 54 | 68, 56 | 86, 72 | 72, 55 |
| Of stores | 19, 16 | 17, 14 | 23, 19 | 24, 17 |
| Of origins | 9, 11 | 8, 10 | 9, 12 | 8, 11 |
| **New over old, for all of those** | 0.90 | 0.94 | 0.90 | 0.88 |

None of these eight broke a promise, gave a warning or ran a finished piece again, and both builds committed the same number of jobs. The host disturbed 0.8.0 more on 7742, which flatters the new build there.
One stampede ended 1% later and the other 5% sooner. With [four more pairs](what-a-piece-costs.md#stampedes-on-fresh-seeds), that leaves no sign that small stampedes end later than 0.8.0's, but six pairs could hide a few percent.

| `control`, with a million pilots | Seed 9411 | 9412 | 9413 |
|---|---|---|---|
| Seconds until every pilot had a job | Over 140 for both | 78, 87 | 67, 67 |
| Commits a second | Not reached | 15,335, 6,873 | 18,895, 13,565 |
| Median latency of a match, ms | | 50, 59 | 28, 32 |
| Its latency at p99, ms | | 312, 500 | 195, 170 |
| `tess status` at p99, ms | | 50, 24 | 48, 32 |
| The leader's highest memory, GB | | 7.93, 7.82 | 8.04, 8.12 |

Pilots now arrive about as fast as on 0.8.0. The quiet pair commits 28% less, as the quiet pair before the fix did (26%), and as [the log's rule](log-rule.md) would suggest.
**The 6,873 is unexplained.** The cores waited for the host only 81 s in that whole run, though we do not know when, and the rate is measured for just ten seconds. It was not profiled.

### Trivial jobs

`taskset -c 0-11 tessbench jobs --jobs 10000 --repeats 1` ran in turn on such a VM, with 0.8.0 and then `f84c8545`. The host disturbed the first and last pairs. In the quiet one, the new build ran 16% fewer jobs a second.

| | First | Second | Third |
|---|---|---|---|
| Jobs a second | 1,155, 1,793 | 1,972, 1,649 | 1,366, 1,070 |
| From submission to the program's start, ms | 62, 42 | 47, 53 | 78, 59 |
| The pilot's CPU for a job, ms | 4.7, 3.1 | 3.0, 3.4 | 4.2, 4.6 |
