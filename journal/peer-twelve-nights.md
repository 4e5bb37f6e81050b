# Twelve nights beside a mended peer

## The problem

[The peer's harness](peer-night.md) broke in two of three runs at `--scale 0.5 --regions 12 --length 1.6 --data 0.25`: `condor_submit` could not reach the schedd. It also refused `real-night`, which is the target.

## The pool ran out of ports

The guess was that HTCondor's faster clock had cut a timeout. That was wrong. `night` 771301 broke again after 95 s, and the schedd's log had `Sock::bind failed: errno = 98`.
Every machine of the pool shares one loopback address, HTCondor binds a port before each connection, and the kernel keeps a closed one for a real minute. Shadows failed in the same way, and jobs were put on hold.

`night.sh` now sets `tcp_max_tw_buckets` to 0 in the run's own network, for both systems. With that change alone the night finished, with every result right and no job held.
`reclaim-wave` 771303, the other that had broken, finished on the final harness, though the machine was saturated throughout. Retrying the submission would have hidden the fault, and left the peer to pay for its lost shadows.
Earlier runs kept no logs, so it is not known whether they lost any.

## The broker held the peer back

That night took 2.17 times the bound. Its last jobs, of 25 s each, had read for 200 s. The broker freed a link as soon as the cold job that it was fetching for had started, so it gave the same region another, and another.
For long stretches one origin was also saturated while the other rested. Both are faults of our broker and not of HTCondor.

[A model around the real broker](peer-model.patch), with free starts and fluid links, gave these means of seeds 1 to 4. The first three scenarios have 500 slots, and the levelled real night has 250.
Every row already fetches several files at once and puts small tasks first, which were not measured alone. Differences of 0.15 are noise.

| Rule | `night` | `stampede` | `reclaim-wave` | `real-night` | MB on `night` |
|---|---|---|---|---|---|
| As it was | 2.60 | 2.53 | 1.97 | 3.53 | 403 |
| A: a job that has started keeps its link | 2.53 | 2.31 | 1.87 | 2.20 | 390 |
| A, and B: jobs with no home go before any second copy | 2.42 | 2.22 | 1.72 | 2.08 | 398 |
| A and B, and files of a busy origin count for less | 2.33 | 2.17 | 1.69 | 2.22 | 407 |
| A and B, and an idle region may take any job with no home | 2.68 | 2.40 | 1.85 | 2.06 | 434 |
| A, and C: each region fetches from each origin (chosen) | 2.25 | 2.13 | 1.75 | 1.96 | 523 |
| A, B and C | 2.29 | 2.11 | 1.73 | 2.26 | 550 |
| A, B and C, and only long queues get second copies | 2.28 | 2.07 | 1.74 | 2.21 | 523 |
| A and C, and new data avoids long queues | 2.26 | 2.20 | 1.76 | 2.07 | 507 |
| A, B and C, with that too | 2.10 | 2.17 | 1.70 | 2.03 | 507 |

C was chosen for the finish, and **it makes the peer move a quarter to a third more bytes** on the first three. That makes the aim for bytes easier for tess than it was.

A small real night then ended on jobs behind a small region's link. On ten seeds of `real-night`, refusing a fetch that takes over two jobs' length and twice the quickest region's time gave 2.18 against 2.17.
Letting the quickest region take it as well, even if it lacks more, gave 1.96. Both are in.

Three more charges were taken off the peer, unmeasured. XCache had blocks of 64 KiB where tess has 16. A submission held the lock that fetches and the event log need. And a cut froze a pilot's jobs, and not only its daemons.

## The real night

Sparing the peer what it cannot be given would have compared two different nights. `tessbench level` takes that out for both, and [the harness's page](../internal/bench/peer.md) lists it.
The largest loss is that no job is divisible. A fair peer would need its jobs split in advance and merged by DAGMan, which was not built.

## The size

Twenty-four runs had an hour of one 32-core VM. These are the first 60 s of seed 1, four nights at a time with eight cores each, at `--length 1.4` but for the real night.

| Night | tess: cores, share of the time saturated, jobs done | The peer |
|---|---|---|
| `night`, 500 slots | 7.7, 100%, 53 | 6.7, 18%, 496 |
| `real-night`, 250 slots | 7.7, 98%, 389 | 4.8, 3%, 518 |
| `stampede`, 500 slots | 7.1, 43%, 317 | Broke: the VM had used up its 32,768 process ids |
| `night`, 333 slots | 7.0, 37%, 405 | 3.8, 5%, 414 |

So the sizes were fixed at `--scale 0.25 --regions 6 --length 1.4 --data 0.25`, and `--scale 0.15 --data 0.25` for the real night, with ten cores for tess and six for the peer.
Six regions make locality easier than twelve do. The figures of 0.7 therefore cannot be compared with these.

## The runs

Commit `dab0294d` ran under `peers/race.sh`, two pairs at a time, so both systems of a pair met the same host. Each cell has tess and then the peer. Every job's result was checked, and was right, in all 28 runs.
The last column is how long the VM's cores waited for their host in that round, in which they worked for 5,300 to 7,000 s.

| Night and seed | Finish over the bound | Small tasks' wait at p99, s | MB into regions | Of tess's, from origins and from regions | Cores in use | Waited, s |
|---|---|---|---|---|---|---|
| `night` 881001 | 1.43, 1.69 | 11, 46 | 156, 168 | 68, 78 | 4.9, 2.0 | 24 |
| `night` 881002 | 1.36, 1.84 | 10, 17 | 157, 201 | 80, 67 | 5.0, 1.8 | 65 |
| `night` 881003 | 1.37, 1.60 | 16, 97 | 166, 154 | 70, 87 | 5.5, 2.2 | 45 |
| `stampede` 881001, starved | 2.11, 2.09 | 197, 60 | 204, 183 | 106, 85 | 8.0, 3.2 | 1,830 |
| `stampede` 881001 | 1.58, 2.14 | 28, 49 | 200, 182 | 94, 95 | 4.6, 1.5 | 30 |
| `stampede` 881002 | 1.65, 2.51 | 15, 13 | 201, 200 | 81, 110 | 4.5, 1.3 | 65 |
| `stampede` 881003 | 1.50, 1.65 | 27, 64 | 192, 172 | 96, 85 | 4.9, 2.1 | 45 |
| `reclaim-wave` 881001, starved | 2.19, 1.60 | 194, 28 | 188, 154 | 73, 90 | 8.1, 3.6 | 1,830 |
| `reclaim-wave` 881001 | 1.20, 1.64 | 9, 32 | 129, 143 | 57, 63 | 5.3, 1.8 | 30 |
| `reclaim-wave` 881002 | 1.09, 1.52 | 20, 65 | 129, 132 | 58, 62 | 5.9, 2.1 | 43 |
| `reclaim-wave` 881003 | 1.30, 1.71 | 17, 17 | 149, 175 | 77, 63 | 5.3, 1.9 | 25 |
| `real-night` 881001 | 1.48, 1.89 | 11, 88 | 858, 862 | 759, 73 | 4.1, 1.1 | 24 |
| `real-night` 881002 | 1.64, 1.42 | 47, 83 | 861, 796 | 798, 37 | 4.0, 1.6 | 43 |
| `real-night` 881003 | 1.80, 2.36 | 19, 90 | 959, 856 | 813, 116 | 3.9, 1.0 | 25 |

Outside the starved round, no run had its cores saturated for over 4% of the time, no sleeper woke over 14 ms late at p99, and tess broke no promise. The two starved pairs were timed again once, and nothing else was.

| Means, without the starved round | `night` | `stampede` | `reclaim-wave` | `real-night` | Aim |
|---|---|---|---|---|---|
| tess's time beyond the bound, over the peer's | 0.55 | 0.52 | 0.32 | 0.72 | 0.33 |
| Its whole time, over the peer's | 0.81 | 0.75 | 0.74 | 0.87 | 0.5 on the stampede |
| Its bytes, over the peer's | 0.92 | 1.07 | 0.90 | 1.07 | 1 |

Half of the peer's time on these stampedes is 1.05 times the bound.

**Which bytes.** On the first three scenarios, half of tess's bytes are copies from other regions. On the stampede they are 97 MB of 198, and origins send 90 where 55 is the least that any scheduler needs.
On the real night origins send 790 MB where 613 is the least; the rest of that is second copies and the rounding of columns to blocks, which the report does not tell apart. Regions send 75 MB more.
TLS, proofs, and any saves or outputs that enter a region come to 9 to 11 MB, and 27 on the real night. Blocks that a region fetched twice from origins are at most 1 MB, but for 31 MB in one real night.

## What stands in the way

- **tess slows down far more than the peer when it is short of cores.** In the starved round its sleepers woke 239 and 308 ms late at p99, and the peer's 33 and 52 ms. Saves and uploads took 15,177 and 31,624 slot-seconds, against about 900 on a quiet host.
  The check of P6 failed in both runs, for 7 and 14 interruptions, and that of P4 in one, where a region fetched 3.4% again and 2% is allowed. The quiet runs do not clear this. The logs were not kept, and the cause is not known.
  The guess is the saves: tess's jobs save eight times as often as the peer's, with two copies, and a scaled night has them do so every 1.7 s.
- tess's night takes two to three times the peer's processor time. Part of that is TLS, isolation, five matchmakers and those saves.
- The lead is mostly in the tail. On `night`, 90% of the work was done at 222, 227 and 237 s by tess, and at 222, 262 and 223 s by the peer. On the real night it was 258, 239 and 276 s against 256, 214 and 295 s.
  Every last job of tess that was looked at had been kept longest by the queue, and not by its data or its machine.
