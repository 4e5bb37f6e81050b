# Saying where a real grid's hours went

**Problem.** A model that played an operator ran a task that spent 20 s on a slow link and 0.2 s running. Afterwards `tess why` said only "done", and no gauge had moved.
[Replays have a table](where-the-time-goes.md) of the same kind, but it is filled by the checker from logs of every link and program, and a census of every queued job. A real leader has neither, and 10M queued jobs.

## What is recorded

| Option | Why, or why not |
|---|---|
| A cause on each job, kept by the planner | Exact, but a cause changes when a link fills or a slot frees, for a million jobs at once. |
| `Explain` for each task at each tick | It visits every pilot. |
| Work it out afterwards from attempts | They say when a job started, and not why it had not. |
| The replays' `spent.Census` | It deals every queued job out to every free slot, and the product may not import its benchmark. Only its rows were kept. |
| **Count what is cheap to count, and sample the rest** (chosen) | How many of a task's jobs run, upload and wait is known at each event. Why they wait is asked of two jobs of each of 128 tasks, twice a second. |

A task's moment is shared among its unfinished jobs, and the grid's among its lent cores, so both add up to the time taken. Job-seconds would not: the last job of a thousand, reclaimed three times, is a thousandth of those and half of the wait.
For the same reason an empty core that no job wants is put down to what the unfinished jobs do. Ten jobs that wait for a dead origin beside 1,000 empty cores are the origin's fault, and not 99% "no job".
The price is that one job that fits nothing makes an idle day the fault of "a machine that fits".

Stalls and lost work are known only later, so they are moved out of "running" by a negative row. Spread by the minute, five lost hours would rewrite 300 periods at each entry. They go into wider periods further back, which makes at most 25.

## Where it is kept

| Option | Why, or why not |
|---|---|
| In each matchmaker's memory, as the page's charts are | A restart of all three loses the night. |
| In the stores | The night when the stores were the trouble could not be explained. |
| In the queue's records of tasks | Each entry would take the queue's lock, and `why` would have to write before it could read. |
| **A machine of its own in the log** (chosen) | Everything is a sum, so entries merge in any order and old periods fold. A reader adds the leader's unlogged entries, so reading writes nothing. |

## Planted bottlenecks

`hours/plant.py` slows one resource of a night of about 100 slots, which is then replayed on real processes. The machine was saturated by other work throughout.
Seed 1 was used to mend the rules, and seed 7 was not. Each cell is the limit that the report named, and its share of the time.

| Planted | Seed 1, first build | Seed 7 | Its time over its own bound, and over the scenario's |
|---|---|---|---|
| Slow links | link, 61% | link, 60% | 4.02, 4.21 |
| Slow origins, untold | origin, 76% | origin, 43% | 3.14, 2.03 |
| Slow caches, untold | cache, 29% | cache, 30% | 1.82, 2.18 |
| A slow link at one site of each region, untold | site_link, 27% | site_link, 36% | 2.60, 2.85 |
| Few machines that fit | machine, 35% | machine, 32% | 2.53, 2.65 |
| Reclaims, and no saves | reclaim, 31% | reclaim, 26% | 1.73, 1.85 |
| Large outputs | **link, 28%**; upload, 16% | upload, 41% | 2.45, 2.30 |

The rule for the verdict and the count of links' capacity changed while seed 7 ran, for the last two faults below; the first four of its nights ran without that.
With slow caches and the leader killed twice (seed 11), the limit was still the caches, and 0.7 s of 76 were unrecorded.

The grid's bound is up to a fifth above the scenario's, since it takes a job's length from its wall time on a busy machine. It is far below where an untold rate is the limit.

What was wrong at first:

- **Uploads looked like a slow link.** The planner sends no inputs to a region whose way out is full, so the job lacked its data there. A full way out is now asked about first.
- **A full link looked like a slow origin** for 15% of one night. The planner's rate forgets in 3 s and is cut off at the cap, so bursts lowered it. The record measures its own over five leases.
- **Jobs that fitted no free slot were counted as waiting for data** (14%), since the sampled demand was scaled up to the whole queue. It is now scaled only to the jobs that the planner has not read.
- **The links' bound used all fetched bytes,** and said 118 s of a night that was bound at about 60. Copies to several regions are the planner's choice. It now counts bytes that no cache had.
- **It then said 0.4 s,** since the links' capacity in the first second included that of the uncapped warm-up. Capacity now counts only while there is work.
- **A night that doubled links shortened by 23% was called limited by its cores,** because its tail (21%) outweighed its links (16%) and was then excused. The largest other cause is now named if it took a tenth.

## A blind test: four of five

A model that had not seen the plants was shown only the reports of five fresh nights. It named slow caches, slow links, reclaims and uploads rightly, and **took a slow origin for slow links**, as the report did.
The origins could send nearly what the links could carry, so every link was 80% in use, which counted as full. Its other remarks were these:

- Links were fuller on the night of reclaims (82 to 90%) than on that of slow links (78 to 83%), since the figure includes the tail. It says little about what limits.
- There was no row for origins. There is now.
- Still so: the report does not say how much was fetched twice, what each region sent, or whether uploads waited for the way out or for the stores.

Fetches wait at the narrowest place, and caches already timed both the wait for the link's cap and the queue beyond it. They now tell the leader.
A grid of three regions, each with a stated 400 kB/s, fetched 36 MB from one origin, which was slowed by a proxy or by its rate in the layout:

| The origin | Links in use | Share of the waits that were at the cap | Limit named before | After |
|---|---|---|---|---|
| Fast | 100% | 100% | link | link |
| 1.5 MB/s, untold | 100% | 96 to 100% | link | not run |
| 1.13 MB/s, untold | 90 to 96% | 32 to 40% | link | not run |
| 1 MB/s, untold | 79 to 84% | 25 to 28% | link | origin, 88% |
| 1 MB/s, stated | 81 to 85% | 83 to 100% | link | origin, 90% |

My first guess was that the share alone would do. But the planner orders no more than a stated rate allows, so no queue forms at such an origin, and its load is compared with the link's instead.
A link that carries a little less than its stated rate has its queue beyond the cap too, and looks like the third row. So from 90% a link still counts as full, and a faster origin could then gain a tenth at most.
The time that an origin waits for its archive was not used, since it would miss an origin whose own network is slow.

That did not mend the blind night. In replays the share was 52 to 63% with slow links and 43 to 48% with the slow origin, since their links have a queue of their own.
Caches now time fetches from origins apart from others, and what both wait is the link's. That did not mend it either: its links really were full, and over half of their bytes were copies between regions.
The planner orders no more than the origin sends. Yet the same night with nothing planted took 67 s and not 100, so the origin was the cause. This shows only over the whole period:

| Replay | Its wait at origins, over that for links | The origin's mean rate, over its best | Links in use | Limit named |
|---|---|---|---|---|
| Slow links, seed 42 | 0.03 | 67% | 77 to 88% | link, before the last rule, which fails on both of the first two figures |
| The blind night, seed 7303 | 0.29 | 85% | 77 to 82% | link, before the last rule |
| The same, run again | 0.20 | 84% | 77 to 82% | origin, by that rule |
| Slow origins, seed 43 | 0.74 | 72% | 47 to 53% | origin, without need of it |
| Slow links, seed 44, with all the rules | not noted | 56% | not noted | link |

So the verdict names an origin in place of the links if it had a queue, sent far less than they could carry, and was at its best for longer than they were.
**That rule was fitted to the blind night, with a margin of five points, and no fresh night has needed it.** The table of causes and `tess why` still say "link" there.
The first table's last column is of the first build of these rules.

A second blind test, on `c136da55`, had seeds 8811 to 8815 and another model as its reader. **The reports again named four of five:** machines, reclaims, a link and an origin.
For slow caches the verdict was one region's link, with 24% of the time against the caches' 18%. The reader doubted that and guessed the caches, but an operator would have followed the verdict. The machine was overloaded during both tests.

**That build had a bug, so the second test must be run again.** From `2cab3c4b`, two flags of a reply were swapped: every reply of an origin counted as a heartbeat, and fetches from origins as those of others.
It also undid [the links' fix](links-while-caches-serve.md), whose test then failed every time, at 0.25 of the link. The report's last rules for origins were fitted with that bug in place, and the replays of `1b25eaf3` in [waking cores](waking-cores.md) had it. The runs on many machines did not.

### The rule that replaced the fitted one

On the mended build, five planted nights (seeds 51 to 55) gave four right verdicts. The slow origin was again called the links, and now no fetch had waited at it at all: the planner had learned its rate, and ordered no more.
So a queue is no evidence, and the rule no longer asks for one. Every byte must first leave an origin. The report therefore looks only at the time when jobs waited for links, and asks two things.

| Night | Origins' best rate, over the links' | The busiest origin then, over its own best | Verdict |
|---|---|---|---|
| Slow origin, seeds 52, 54, 62 | 0.40, 0.50, 0.58 | 0.86, 0.89, 0.93 | origin |
| Slow links, seeds 55, 61 | 1.07, 1.15 | 0.62, 0.50 | link |

Both limits are the 0.7 that already meant a full link. A fourth slow origin did not need the rule. These figures compare with what the links *could* carry. An older unit test showed that to be wrong for one thin link beside idle ones, so the rule uses what they *did* carry.

**A third blind test, with that rule, named five of five** (seeds 9931 to 9935): a link, the caches, an origin, reclaims and sites' links. The three kinds that had been confused were included on purpose, and the other two were drawn.
The table of causes alone named that origin, so this test did not need the new rule either. Slow caches were named rightly on all four nights since the flags were mended. The machine was overloaded throughout.

A model that followed the manual found that idle time between short bursts of work showed as `unrecorded` (5740). It was dropped from each period that also had work. It is now spread before and after that work.

Still open: with no rate in the layout a slow origin looks like a slow link, and with one site in a region its link looks like the caches.

## Cost

`go test -bench . ./internal/control/hours` has 20 regions, 150 sites and 10,000 tasks of 1,000 queued jobs, with a planner that answers at once.

| What | Cost |
|---|---|
| A look, twice a second, whatever the queue's length | 1.5 ms |
| An attempt that is heard of twice | 1.1 µs, and 40 bytes while it lives |
| The log | 12 kB/s |
| The state | 7.5 MB for ten hours by the minute, and so about 35 MB at most; 360 bytes for a task that waited on every link, and 90 MB at most |
| A report | 0.26 s for ten hours, off the loop |

In a profile of 12 s of `tessbench control --pilots 4000 --queued 200000`, with real matchmakers, the record took at most 0.21 s of the leader's 26.5, and 0.17 s of its loop's 6.9. Followers spent 0.8% on it.

## Usage by the hour

`tess usage --from 20m --to 10m` counted the whole day. Rows for each hour, site and user could be a million a day in the log, and this record loses a little at a failover, which accounts may not.
But each attempt already leaves a [visit](visits.md), which moves to the stores. Visits now carry what the attempt spent, some 35 bytes more, and each archive has its sums by site, user and group, so only archives at a period's edges are read whole.
Dates and numbers of days still go to the daily accounts. A period with visits of release 0.8 falls back to those, with a warning. This was tested with small archives only.
