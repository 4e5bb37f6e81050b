# What waking a core costs

## The problem

Four aims were still missed: [a replay's CPU](cost-of-0.9.md), [trivial jobs](cost-of-a-job.md), [the stores' CPU](store-cpu.md) and [small traced reads](checking-what-was-used.md#small-reads).
Earlier profiles of a replay had seen only a fifth of its time. `perf record` on the processes loses threads that run for less than a period, and `perf record -a` does not.

One `stampede 11 --divisible 0.7 --scale 0.12 --length 0.5 --data 0.5` took 426 CPU seconds on a busy Xeon VM. It had 887 jobs, 8,820 steps and about 3,000 pieces. The counts are of a second run, with a counter at each place.

| Role | CPU, s | Its largest kinds | Counts |
|---|---|---|---|
| The jobs' program | About 85 | It takes 5.7 ms to start and exit untraced, which is 55 s | About 9,700 starts |
| Supervisors | 80 | Starting and building a sandbox, about 35; serving stops, 17 | 2,803 sandboxes for 4,380 attempts |
| Pilots | 61 | Go's scheduler and monitor, 12; downloads, 6; building sandboxes, 5 | 21,576 requests to relays |
| Five matchmakers | 93 | HTTP/2 and its sockets, 22; scheduler and monitor, 22; the planner, 1 | 282,000 messages of Raft, 43,346 writes of the log, 20,321 pushes, 11,111 pulls, 9,156 reports of caches |
| Caches | 49 | Scheduler and monitor, 16 | 13,308 saves, 6,796 parts, 7,364 discards, 7,346 probes, 1,840 handshakes |
| Relays, stores, origins | 43 | Scheduler and monitor, 12 | |

No request was needless by itself and above 3%. But one kind ran through every role: **a thread that wakes another wakes an idle core,** which in a virtual machine costs more than most messages or stops do.

## Servers on one core

With `GOMAXPROCS=1` the servers of that replay took 144 s and not 196. A fixed setting would cripple a busy server, so `platform/cores` has one processor while a server is calm, and all of them otherwise.

**A wrong guess** was that CPU time and a long queue would show every busy server. Six callers whose requests each blocked for 0.1 ms, as on a flash disk, kept the one processor held while using little of it.

| The rule for "busy" | Their answers a second, in thousands; always wide gave 28 to 33 |
|---|---|
| 0.75 of a core, or 16 goroutines waiting | 12 |
| 0.75 of a core, or one waiting on average | 26, since it narrowed again every half second |
| **The same, and a short narrow time doubles the calm time** | 26 over the first 12 s, and 28 at their end, beside 28 for wide |

A separate program changed its processors 70,900 times in ten minutes while it served HTTP, on an overloaded machine. No request took over 0.17 s.

Pilots stay as they were, with at least two. They fork and serve FUSE, and looking twenty times a second would cost an idle one about half of what a busy one gained. That was estimated, not run.

## The tracer and its thread on one core

The trial of stops had shown 3.61 s/GB with idle cores and 0.93 on one. Seccomp's notifications hand the core over, and gave 0.63, so they were the plan. They were not built:

- A filter cannot tell a file from a pipe, so every read would go to the listener, and a pipe's needs a stop after the call too.
- The tracer would have to wait on the listener and on its children at once, and share the fence's one listener.
- A saved program would have threads in a new kind of wait.
- With the sums and the look at which file is read, I estimate 0.9, and `dd`'s writes would still stop.

To make the tracer `SCHED_IDLE` would keep both on one core too, but it would starve on a full machine. So the tracer pins itself and a thread that makes call after call, for 20 ms at a time (`trace/together.go`).
Every stop and check is as before. The cost is one more stop, at `sched_getaffinity`, and a `readlink` for each file that is opened. With no idle core it gains nothing: five small loads on a saturated machine took 0.95 to 1.07 times the CPU.

### What a program could see of the pin

A model tester that had written none of this ran a job on a busy machine of 32 cores, and found the first design's invariant broken in four ways.

| The job | Wrong, at first | Now |
|---|---|---|
| `grep Cpus_allowed_list </proc/self/status`, whose status is opened before the loader's many calls | 30 of 30 | 0 of 30 |
| `sched_getaffinity` on a busy sibling, which was pinned again before the caller got a core | 137 of 9,902 | 0 of 9,646 |
| `sched_setaffinity` on it, which the pin's end undid | 129 of 6,453 | 0 of 6,317 |
| A thread pins itself to the core that a sleeping sibling was last pinned to. Its child was taken for the sibling's, and got all cores. | 1 core of 32 | None |

Two rules replaced the guess at whose child a thread is. Nothing is pinned while any thread is in a call about cores or in a clone, and nothing after a status has been opened.
The first belief, that a clone has no stop before it, was wrong: the check of limits already stopped there. The second rule costs a program that opens a status the pin's gain for the rest of its run, since closes are not seen.
The cores that a site gives a thread during a pin are now kept too.

Two jobs of each kind then ran at once, in alternating runs, while other work kept the machine's load at 30 to 57. A cell has the pilot's and the jobs' CPU seconds.

| | First design | Now | No pin | Now, on three cores with two spinning processes | No pin, likewise |
|---|---|---|---|---|---|
| `dd` in pieces of 32 KiB | 2.1 to 2.6 | 1.9 to 2.7 | 2.3 to 3.3 | 2.7 | 2.7 to 2.9 |
| 500 starts of `cat` | 1.4 to 1.7 | 1.3 to 1.6 | 1.4 to 1.7 | 1.1 to 1.2 | 1.1 to 1.2 |
| Twenty reads, then 8 ms of hashing | 3.9 to 4.3 | 4.0 to 4.4 | 4.0 to 4.2 | 4.1 to 4.2 | 4.1 to 4.2 |

Their wall times overlapped too. So a busy guest does not make the pin cost more. A host that takes cores from the guest was not tried.

The same tester held a narrow process up. With 1,000 goroutines blocked on a FIFO, a beat of 10 ms took 14 at the worst. But 64 goroutines that began to hash at once held it for 984 ms in one run of two, against 40 with three processors, because the look waited behind them.
A real server did not do that: 150 listings of 10,000 jobs, sent at once on open connections to three narrow matchmakers, delayed `/healthz` by 0.21 s, with no election and no lease of 3 s lost.

## Fewer copies in an upload

A lane now writes a run of frames as one chunk, a reader takes all the frames that have come, and large writes pass the pack's buffer by. On the busy Xeon that changed nothing (5.7 to 6.7 s/GB, against 5.8 to 6.2).

## What each change gains

The builds ran in turn on a 32-core VM with AMD EPYC cores that ran nothing else. These are all the runs. `taskset -c 0-11 tessbench costs --repeats 1`:

| | Before (`81caf721`) | With the pin and the upload's changes | And one core for calm servers |
|---|---|---|---|
| `dd` in pieces of 32 KiB, traced, s/GB | 6.12, 5.74, 6.56 | Not run | **1.94, 1.92, 1.86** |
| Stores, s/GB | 13.5, 9.0, 13.3 | 6.5, 6.8, 6.3 | 12.1, 6.2, 6.0 |
| Trivial jobs a second | 1,430, 1,396, 1,420 | 1,489, 1,476, 1,504 | 1,512, 1,456, 1,649 |
| `tessbench control`, thousands of commits a second | 26.4, 19.5, 24.6 | Not run | 25.2, 23.4, 25.3 |
| Its median latency of a match, ms | 4.9, 8.0, 6.0 | Not run | 6.6, 5.6, 6.3 |

The stores' figure is noisy there. Three more pairs, each the median of five outputs, gave 8.4 and 6.3, 8.5 and 7.3, and 13.5 and 10.1.

Two replays then ran side by side, with `--length 0.25 --data 0.25`. A cell has `04187578` and then `8c3eff14`. Only the pin and a table that is no longer made at each start can change the pilots' row.

| CPU seconds | `night` 7721 | 7722 | 7723 | `stampede` 7721 | 7722 | 7723 |
|---|---|---|---|---|---|---|
| Servers | 178, 142 | 153, 143 | 149, 140 | 220, 199 | 235, 197 | 248, 159 |
| Pilots and jobs | 370, 345 | 417, 391 | 325, 985 | 424, 411 | 465, 420 | 402, 1,035 |
| Finish over the bound | 1.68, 1.49 | 1.41, 1.57 | 1.29, unfinished | 1.87, 2.15 | 2.14, 2.01 | 2.11, unfinished |

In the last run the cores waited 903 s for the VM's host, against 8 to 61 s in the others. The four sound pairs gained 7 to 20% in the servers, and 3 to 10% in the pilots.

The new build's `stampede` 7721 held some commits for 14 s. Two of ten more runs on the Xeon held them for 5 or 6 s. There the regions' links, of 120 kB/s at this scale, were full, and pieces' parts waited to cross them.
Six runs of the build before showed the same refusals twice, and held commits for 2 or 3 s at the most (all at p99). So it is not new, but these runs cannot tell whether it has grown.

### Against release 0.8.0

The same, with `--length 0.5 --data 0.5`. A cell has 0.8.0 and then `d7540bc2`, which also has other work on the planner and the links.

| | `night` 7731 | 7732 | 7733 | `stampede` 7731 | 7732 | 7733 |
|---|---|---|---|---|---|---|
| Servers, s | 194, 188 | 196, 189 | 182, 205 | 246, 264 | 252, 244 | 275, 282 |
| Pilots and jobs, s | 364, 342 | 353, 356 | 351, 594 | 388, 417 | 406, 398 | 440, 631 |
| **New over old** | 0.95 | 0.99 | 1.50 | 1.07 | 0.98 | 1.28 |
| Pieces | 449, 1,523 | 427, 1,476 | 316, 1,600 | 1,284, 2,765 | 2,386, 2,389 | 1,980, 2,445 |
| Finish over the bound | 1.13, 1.12 | 1.20, 1.10 | 1.10, 1.23 | 1.43, 1.80 | 1.65, 1.71 | 1.45, 1.62 |
| Seconds for which the cores waited for the host | 44, 3 | 4, 4 | 103, 271 | The same runs | | |

The new build broke no promise. Release 0.8.0's `night` 7733 failed the check that the origins' log covers a link's bytes.

So the host disturbed the new build's last run in both sets, and its pilots' CPU then grew by half or threefold. [Release 0.8.0's has done the same](cost-of-0.9.md), but **I did not rule out that the pin makes it worse**: a pinned pair cannot leave a core that the host has taken.

### The same nights on a later build

The same seeds ran again, with [the same commands](cost-of-0.9.md#a-later-build-on-nights-and-stampedes) and no warm-up, on a quiet 32-core EPYC VM. These are all twelve replays. A cell has 0.8.0 and then `1b25eaf3`.

| | `night` 7731 | 7732 | 7733 | `stampede` 7731 | 7732 | 7733 |
|---|---|---|---|---|---|---|
| Servers, s | 191, 174 | 191, 191 | 175, 179 | 254, 261 | 240, 261 | 255, 234 |
| Pilots and jobs, s | 337, 326 | 334, 363 | 327, 355 | 380, 395 | 384, 421 | 388, 383 |
| **New over old** | 0.95 | 1.05 | 1.06 | 1.03 | 1.09 | 0.96 |
| Pieces | 373, 1,150 | 516, 1,270 | 344, 1,323 | 1,370, 2,555 | 1,614, 2,806 | 1,821, 2,417 |
| MB into the regions | 50, 51 | 47, 49 | 45, 48 | 79, 93 | 77, 85 | 88, 79 |
| Finish over the bound | 1.12, 1.11 | 1.11, 1.11 | 1.09, 1.10 | 1.64, 1.91 | 1.69, 1.93 | 1.43, 1.34 |
| Seconds for which the cores waited for the host | 58, 4 | 5, 9 | 7, 4 | The same runs | | |

No replay broke a promise, gave a warning or ran a finished piece again, and both builds committed the same number of jobs.

- The CPU is still about 0.8.0's. The host hardly disturbed the new build, so these runs do not settle whether the pin makes that worse. It disturbed 0.8.0's first run most, which may flatter the first pair.
- The nights end within 1.2% of 0.8.0's, in 2.5 to 3.8 times as many pieces.
- Two stampedes ended 16 and 14% later, and the third 7% sooner. In each pair, the build that moved more bytes ended later. That was not followed up.
- One pair says little, since 0.8.0's own `stampede` 7731 took 1.43 in the table above and 1.64 here. Over both tables, the new builds ended five of six stampedes later, at a mean of 1.72 against 1.55.

## What stands in the way

**A replay takes about 0.8.0's CPU, and the aim of 0.55 is missed.** No floor explains that. On the EPYC, pilots and jobs alone take 0.6 of 0.8.0's whole, and their profile is process starts, page faults and wake-ups.
These are the next steps, with their shares of the Xeon's profile. None was built.

| Step | At most | Against |
|---|---|---|
| As few pieces as 0.8.0 cuts. Each costs most of a sandbox, five requests, two entries of the log and seven calls to caches. | 15% | It is the planner's trade |
| Quieting Go's monitor thread | 5% | With one processor, a blocked call would then hold a server for milliseconds |
| No message of Raft that only tells of a commit, which with its answer is a third of them | 3% | A follower would know later what is settled, by which an old disk is caught |
| Starting supervisors without a real `fork` | 3% | It means writing Go's start of a process again, with its namespaces |
| Larger first stacks for handlers; a supervisor that does not import `net/netip`, which puts 1.6 ms of other packages' start before it; no probe of a cache just used | 1 to 2% each | |

**Trivial jobs, at 1,500 a second, miss 3,000.** That allows 4 ms a job, and the pilot, its supervisor and the program take 3.8 on the EPYC. Twelve busy cores have few wake-ups to spare, and the profile is as flat as [before](checking-what-was-used.md#trivial-jobs).

**The stores miss 2.0 s/GB, and cannot reach it with TLS and the kernel's cache.** On the Xeon two copies took 5.9. The passes that must be made took 3.4 of that:
two decryptions 0.67, one encryption 0.35, two hashes 0.63, two writes 0.9, and the sockets 0.85. So they are at 1.7 times their floor. The rest is copies inside TLS and between lanes, and handing frames from goroutine to goroutine.

**Small reads, at 1.9 s/GB, miss 0.5,** which no way that stops reaches. `dd` makes three stops for each piece. By the trial on one core, two stops and the second read cost 0.93 and a third stop 0.38, so tess is at 1.45 times the floor of this design, with no sums counted.
