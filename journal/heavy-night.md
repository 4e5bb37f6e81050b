# The heavy night: its scenarios, its model, and where its time goes

The planner had been tuned on nights that read whole files, wrote next to nothing, and had caches of any speed. An independent model tester found that each of those omissions could outweigh all tuning:
outputs of 2% took the divisible night from 1.25 to 1.62 times its bound, and sparse readers gained nothing from reading a sixth of the bytes. So the target became a heavier night,
and it was written, bounded and frozen before any planner saw it. [The bounds](bounds.md) and [the check against real processes](model-check.md) have entries of their own.

## Where the time goes

Release 0.6's planner on `heavy-night` at 1,000 slots: means of seeds 9001 to 9016, in the hours that they stand for. Each row takes one thing away from the scenario. The last commit varies by hours from seed to seed, so **differences under an hour in the first column are unproven**; the next two are steadier.

| Taken away | Finish | 99% done | 90% done | Bound | A slot waits for caches and sites | For links |
|---|---|---|---|---|---|---|
| Nothing | 17.5 | 12.5 | 10.7 | 8.1 | 2.6 | 0.9 |
| Caches' rates | 15.7 | 12.1 | **9.0** | 8.1 | 0.5 | 0.9 |
| Sites' links | 16.7 | 12.5 | 10.7 | 8.1 | 2.5 | 0.8 |
| Links, made 20 times as fast | **12.7** | 11.1 | 10.9 | 6.8 | 3.6 | 0 |
| Rounding to blocks | **14.4** | 11.1 | 9.7 | 8.1 | 1.7 | 0.5 |
| Faults, other than pilots' | 16.2 | 11.7 | 10.4 | 7.0 | 2.6 | 0.7 |
| Uneven machines | 16.2 | 12.5 | 10.7 | 8.1 | 2.7 | 0.9 |
| Crashes | 16.2 | 12.3 | 10.4 | 8.1 | 2.4 | 0.8 |
| The need for GPUs | 15.5 | 12.2 | 10.7 | 8.1 | 2.7 | 0.8 |
| Outputs | 16.5 | 12.5 | 10.8 | 8.1 | 2.6 | 0.9 |
| Links, caches' rates and sites' links | 9.0 | 7.5 | 7.2 | 6.8 | 0 | 0 |
| All but rounding | 7.5 | 7.1 | 6.8 | 6.7 | 0 | 0 |

A slot computes for 6.5 of the 17.5 hours, waits for data for 3.4, and is idle for 6.9, nearly all at the end.

1. **The caches set the body of the night.** Jobs read 40 PB, and caches serve 55 to 58, since blocks make 1.57 times the columns and crashed and cut jobs copy again. That is nearly 8 h of every cache at its limit. Faster links do nothing for the first 90%: the planner uses them to copy more, and the copies load the caches.
   The guess had been that links come first, as they do in the bound.
2. **The links set the end.** In one night origins sent 1.7 times the cold bytes (1.5 at 8,000 slots), and cold work is left until last, when most slots stand idle behind the links.
3. **The last 1% takes five hours.** In the night that was traced, it was a few jobs that had been let in to stream behind a small region's link, while every other link idled.
4. **Outputs, sites' links, crashes and uneven machines hardly show yet.** They will once the first three are mended.

At full size, on three seeds, the same planner takes 3.49, 2.58 and 2.86 times the bound, and the night has three parts:

| Hours | What happens |
|---|---|
| 0 to 8.5 | Slots are full, and a fifth of their time waits for caches and sites. Caches serve 57 PB. 90% of the work is done at 1.09 times the bound. |
| 8.5 to 12 | What is left is cold. About 30,000 slots compute, and 94% idle behind links that are about three quarters used. Origins send 5.3 PB for the 4 that are needed. |
| 12 to 21, 23 or 28 | One or two thousand jobs are left, and all are computing. Their number halves about every hour. |

The last part hardly exists at 1,000 slots, and is the largest here. The likely cause, which was not traced, is long jobs that cannot be cut on machines of a third the speed: among 5M jobs the worst pairing is sure to occur.
If so, **no target at full size can be met without racing or moving stragglers**, and small nights will not show it. For the same reason three seeds say little: at 8,000 slots two slightly different models gave means of 1.64 and 2.11, with 99% done at 1.26 and 1.28.

Two switches ask what a planned change is worth by itself, with the planner unchanged. Mean finish over the bound, on the same seeds:

| | `columns` | `skims` | `heavy-night` |
|---|---|---|---|
| Release 0.6 | 2.25 | 4.08 | 2.03 |
| `--block-bytes 16384` | 1.97 | 4.11 | 1.82 |
| `--near-stores` | 2.25 | 3.76 | 2.04 |
| `--divisible 0` | 2.60 | 4.21 | 2.36 |

These ran before loans were made to share a cache's rate, which is why the first row differs from the 2.15 above. Regional stores alone gain little, because half of the small regions have only one, and nothing keeps skims out of those.
`columns` and `skims` have 90% done at 1.08, so all their loss is in the tail.

The third of three nights is no shorter than the first on the heavy grid, and its bound is lower. On `night --divisible 0.7` it takes 1.19 against 1.25 alone, and on `stampede --divisible 0.7` 1.24 against 1.28, since two nights of planning leave better warmth than the generator draws.

## Choices in the scenarios

| Choice | Why, and what else was weighed |
|---|---|
| Columns are named, and each file has its own offsets | With one cluster size for all files, offsets would predict the next file, which in real files they do not. Six layouts differ in their sizes and in which columns they have. |
| Columns' sizes come from compressing each branch of a real NanoAOD sample | Its 200 events had written no baskets. Against a large file that ROOT wrote with the same branches, a typical analysis reads 5.6% here and 5.4% there. Its 64 KiB blocks are 1.89 times that here and 2.19 there, so the scenario is a little kind. |
| Small scenarios join eight columns into one | A file of 8 MB with 947 columns would have baskets far smaller than a block, and a fifth of them would touch most of it. Joined, blocks make 1.6 to 1.7 times the columns, against 1.57 at full size. Files of real size could not be replayed. |
| Shares are dealt, not drawn | With 500 tasks and a long tail, drawn lengths would move the mean by tens of percent. Tasks are put in order and given quantiles by their share of the jobs, so every seed keeps the table. |
| Ten regions at 1,000 slots | With twenty, a small one has 20 slots, and one file holds its link for most of a job. Even so 1,000 slots are harder than 8,000, so judge a gain at both. |
| A crash is a point in a job's compute | "The first attempt fails" would let a reclaim use it up, and has no meaning for pieces or raced attempts. |
| Earlier nights are drawn backwards | The last night is then the same with and without `--days`, and the two compare seed by seed. |
| Old folders keep the old model | Their results had to stay as they were, for comparing planners. The price is two ways to read, `readHeld` and `feed`. Any new key selects the new one, so that a folder which forgets `version` is not silently run in the old. |

Not there: factories and their budgets, links that regions share, chained tasks, limits on pilots' and stores' disks, and any destination but the centre.

## Choices in the model

**What a region holds of a file does not grow with its blocks.** For each 64th it is a set of columns, and its size is the blocks that those touch on average, which has a closed form. Against counting the blocks of a 2 GB file it is within 1%.
Equal sets are one object and their unions are remembered. Transfers, loans and eviction work on such portions, and [the planner now stages them](block-sets.md).

**Caches, sites, ways out and stores are shared equally among their flows,** each with one heap of finishing levels. Queues in order would have been as cheap, but would hide that a burst of uploads all finish late.

**The planner is the largest cost.** A night of 1,000 slots takes about 8 s, and one of 8,000 about 3 minutes. At full size one takes 87 minutes on a busy machine, which is far from the minutes that were hoped for. The calls that plan took 39 of them; the rest is the scheduler's handling of events, the model and the collection of garbage. The scheduler's sweep makes up to 20,000 visits a second of virtual time, however fast that passes.
And it tries every congested pilot at every `Match`, which the model called after each slice of the sweep, 180 times a step. That was over half of the time, so on large grids the model now matches after several slices. A real leader may pay that cost too.

## Ways to fool oneself

| Trick | Guard |
|---|---|
| Warming with foreknowledge, or tuning popularity | A test holds the generators' hashes. Popularity walks from night to night, and half of the new data is never read. The archive's unread 300 PB are not listed, so **a planner must not take "in the catalogue and never read" as a hint**: the model tells it of no file that a job has not named. |
| Inflating the bound | It is computed from the scenario alone, by the byte, and hours are reported too. |
| Free disks, hashing and TLS | Caches and stores have rates. The rest is free, the figures say that they are simulated, and replays check them. |
| Shrinking one thing and not another | The docs give each factor, and say that blocks and leases are not scaled. Figures are given at real sizes too. |
| Sparse reads that are contiguous | Columns interleave, and a test holds their rounding near 1.55. Bytes are counted as fetched. |
| Even or disclosed run times; all at dusk | Lengths have a long tail, estimates are off, and half of the work comes in bursts. A test changes lengths, costs, speeds, crashes and outputs, and requires that the scheduler be told the same. It fails if a piece's share is taken from its compute, as the old model does. |
| Dropping hard jobs, or quoting percentiles | The finish is the last commit of any night. A night that does not finish counts as its limit. Delivery is reported beside it. |
| Gentle faults | Times and targets are drawn. There are pauses, cuts and kills without notice. |
| Starving small users | Every run reports small tasks' wait, and the worst user's turnaround over fair share. |
| Free loans, origins or retries | Loans take both links and the lender's rate. `night` in the JSON counts bytes from origins, between regions, served and uploaded, repeats included. |
| Turning off checksums or fsync | A replay runs the product as it ships, and checks every answer and promise in the run that it times. |

## More figures of release 0.6

On seeds from 9001:

| Also, for one night | `columns` | `skims` | `heavy-night` | `heavy-night --full-size` |
|---|---|---|---|---|
| 90% and 99% of the work done, over the bound | 1.08, 1.77 | 1.08, 2.62 | 1.32, 1.54 | 1.09, 1.43 |
| Bound slot time stalled, % | 12 | 1.5 | 34 | 19 |
| Bytes in over bytes read, % | 24 | 7.9 | 17 | 13.5 |
| Medium tasks' turnaround over fluid fair share | 1.6 | 1.7 | 5.4 | 3.4 |
| A small task's extra wait at p99, in minutes | 177 | 30 | 255 | 34 |

The first three columns are for 1,000 slots. A full-size run took 87 minutes of one core on a busy machine, and 11 GB with `GOMEMLIMIT=11500MiB`.
