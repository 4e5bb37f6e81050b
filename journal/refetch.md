# Keeping P4 when the caches are too small

## The problem

P4 bounds a region's origin bytes at 1.3 times its distinct bytes, and says that bound jobs' blocks are not evicted. One replay had given 1.65. It was put down to running jobs
that alone filled the cache, with the guess that binding should count room, and stated as a limit.

**That diagnosis was wrong, and the fault far wider.** I wrote 28 kinds of small night and simulated them. One-file jobs, all queued at the start in one region, gave 1.62,
where fetching each file once is trivial. The model also flattered us: it pooled a region's caches and gave them their whole size. With each cache by itself and its real room,
46 of 84 nights passed 1.3, against 18.

The planner had no account of space. It stopped staging at 88% of a sum that was up to a round old, was for the region as a whole, left out the files of jobs that were ready nowhere,
and did not apply to due jobs. So staging evicted what queued jobs were waiting for. Our `small-caches` never showed it, because with twelve regions an evicted file is usually fetched by one that has not had it.

The nights have 40 to 420 files of about 1 MB, 1 MB/s links, 4 s jobs, and 12 to 48 slots and two or four caches in each of one to six regions. Most have datasets of 30 files, chosen by a Zipf law, which tasks split by 1, 2, 3 or 5;
up to 70% of the tasks arrive in the first 70% of the night. Others read random pairs or triples. That generator was not kept. `virtual.TestSmallCachesKeepBoundInputsAndRefetchLittle` has one kind, and
`cmd/tessbench/testdata/small_caches.py` has an independent model's.

## The options

On 117 nights, 33 of them from `small_caches.py`. Times are geometric means over the bound. `small-caches` is the mean of 8 seeds, good to about 0.05.

| | Over 1.3 | Time | `small-caches` |
|---|---|---|---|
| Before | 52 | 1.24 | 1.81 |
| Count each cache's room. Charge every byte that is forced in, and stop at 15% | 4 | 1.39 | 2.10 |
| The same, charging nothing for forcing | 6 | 1.25 | 1.87 |
| Charge an eviction by the refetch that it makes likely: a last copy with readers, times the share of regions that have had it | 2 | 1.32 | 1.83 |
| **The same, waiting longer for room as the allowance runs out, and finishing begun jobs early** | 2 | 1.25 | 1.78 |

Only the last was committed (`ebba1c4`); the others were steps towards it. Protecting everything that jobs wait for is too dear, since most evictions cost no origin bytes: the file was warm, or can be
borrowed, or another region has yet to fetch it. Refetching is a budget, and the first few percent buy most of the speed.

The ledger is in the leader. In the caches it would be truer, but it would count the replay's warming as allowance, and the model would need a second copy of the logic. Caches keep only a list of filled
orders, which a new leader enters again. Without that, each election would make a cacheful of evictions look free.

## Tasks that come after their data has gone

This is what is left, and no plan can remove it: the next task may be sent when the last has ended. Three things were tried on 39 such nights in one or two regions, of which 14 were over.

| | Over 1.3 | Time | |
|---|---|---|---|
| Keep the files that were read most | no change | no change | Staging ahead flushes them anyway. Not committed. |
| All links wait for a lull in submissions, once refetching passes 5% (`d528fb3`) | 7 | +4% | Reverted. |
| **A clogged region finishes begun jobs even when that is a refetch; the wait for room grows with the square of what is spent** | 8 | +3% | With the pins' limit below. |

The lull does help. It was dropped because it stops every link for four jobs' time, five hours at full size, on a guess; under steady submissions it never ends, but for its cap; and the bound was still passed.
It came back in another form, below. Most of those 14 were not about lateness at all: their jobs took most of a cache, and they passed 1.3 with everything queued too. Deferring refetches had made that worse,
since a region dropped a half-finished job to begin others.

## Bound jobs' blocks

The independent check added a test of this half of P4, and found two leaks that its 2% allowance would have passed.

| Leak | Fix |
|---|---|
| Only files that a cache had reported were pinned, and a sparse read may never fill a 64th. | The owner is told at binding. |
| It looked like pins lapsing at an election. By reading, only checkpoints could evict a pinned block that soon, as they grew into a cache that was full of pins. | Pins may take three quarters of a cache. That costs the smallest caches about 5% more time. |

A race remained, since a pin takes a message to arrive. One of seven replays afterwards lost three blocks, around a job's being bound again. [pins.md](pins.md) tells how it was closed.

## What else failed

- Ordering all of a due job's files at once, so that they could not push each other out, took small tasks' wait in `small-caches` from 45 s to 77. They are now only ranked higher while the rest come.
- A retry once took 3.8% more from origins. Making every file of an interrupted job wait for a lender took `night` from 1.17 to 1.21, since popular files waited too. Only files that nothing else needs now do, which costs nothing.
- Five seeds showed `night` going from 1.16 to 1.22, and twenty from 1.17 to 1.20. Forty-eight showed 1.18 to 1.17. The planner is chaotic, and a change of any kind moves a seed by 0.1.
- Small tasks still wait longer in `small-caches`: 53 s against 41, on 24 seeds.
- Not all that is left is unavoidable. On three one-region nights with late tasks, the plain scheduler of `small_caches.py` fetched 1.15 to 1.22 times, where tess then had 1.29 to 1.40, and took about a tenth longer.
  I guessed that this was because it does not take the most popular data first. That was wrong: see [frugal.md](frugal.md).
