# A price for each scarce thing

Figures are finish time over the bound in virtual time, at 1,000 slots: the mean, with the worst in brackets. Trials used seeds 1 to 24. Other work on the planner landed meanwhile,
so compare only within a table. A mean of 12 `heavy-night` seeds has a standard error of 0.04, and the time at which 90% of the work is done is far steadier.

## The problem

The plan knew cores, steady cores and the link in. So `skims` had 90% of its work done at 1.02 and ended at 4.0, on outputs queued in small regions. On real processes a region with a slow way out
hoarded finished jobs, and a task took 96 to 145 s that the other region alone does in 40. In `heavy-night` slots waited for caches for 0.39 of the time that they computed, and most nights ended on jobs that needed a GPU.

## Where it stands

Seeds 12001 to 12016. "Before" already commits on regional stores. "After" also has staging by column, blocks of 16 KiB and racing, which are most of the gain on `heavy-night`. The model counts GPUs as a resource that a job asks for.

| | Before | After | Aim | Medium tasks over fair share |
|---|---|---|---|---|
| `skims`, last commit | 3.51 (5.46) | **1.09 (1.17)** | 1.15 | 1.37, then 1.34 |
| `skims`, last delivery | 3.68 (5.46) | **1.14 (1.25)** | 1.15 | |
| `heavy-night` | 2.11 (2.53) | 1.40 (1.51) | 1.30 | 5.4, then 4.3 |
| `night` | 1.32 (1.61) | 1.32 (1.61) | 1.27 (1.45) | 1.14, then 1.15 |
| `night --divisible 0.7` | 1.26 (1.45) | 1.25 (1.51) | 1.15 (1.30) | 1.41, then 1.42 |
| `stampede --divisible 0.7` | 1.26 (1.37) | 1.26 (1.33) | 1.20 | 1.58, then 1.63 |

These seeds were run twice. The first run gave 1.13 (1.24) and 1.15 (1.24) on `skims`, and 1.43 on `heavy-night`. It also showed `stampede` reaching 90% later by 0.04, which was traced and mended on the trial seeds: see the last wrong guess.
At 8,000 slots and real sizes, before that change, seeds 1 and 2 of `skims` took 1.05 and 1.14 to the last delivery, and of `heavy-night` 1.34 and 1.54.
The task with the slow way out took 40 s in each of three real runs, with 44 of 320 jobs in the slow region, where 43 is the best.

## The design

A job has a **level** for what it reads, writes and must deliver: bytes for each core-second, in octaves. Levels are part of its group in the plan, and of its size on the boards.
So a pilot can ask for "a job that writes little" in the same tree search that skips jobs that are too wide, and no request scans the users.

| Each taken away alone, `skims`, 24 seeds | Last commit | Last delivery |
|---|---|---|
| Nothing | 1.097 (1.17) | 1.132 (1.23) |
| Keeping a job out of a region that its output would leave late | **1.655 (2.52)** | **2.369 (4.56)** |
| Wariness of unknown outputs on thin links | 1.151 (1.43) | **1.306 (2.94)** |
| No loans from a way out that is backed up | 1.118 (1.26) | 1.148 (1.28) |
| The price itself | 1.109 (1.30) | 1.142 (1.30) |
| Holding writers back while uploads pile up | 1.103 (1.19) | 1.138 (1.26) |
| Writers first where the way out runs dry | 1.100 (1.15) | 1.142 (1.25) |

**The price does little, and the bar does nearly everything.** Prices, holding and mixing together gave only 2.7. A price orders a region's jobs, but an idle slot still takes whatever is ready, and one large output holds a small link for a tenth of the night.
The last three rows are within the noise of the mean. Holding stays because it alone deals with a few slow pilots and keeps uploads to a cap; the others for their worst seeds, which is weak evidence.

| Each taken away alone, `heavy-night`, 12 seeds | Finish | 90% done | Waits for caches and sites, over computing |
|---|---|---|---|
| Nothing | 1.48 | 1.141 | 0.289 |
| Light readers first while caches or a site are full, and the rest of mixing | 1.45 | **1.173** | **0.325** |
| The price of serving | 1.47 | 1.138 | 0.287 |
| Both | 1.56 | 1.176 | 0.326 |
| Inputs first to rare machines that run dry | 1.54 | 1.143 | 0.287 |
| Heavy readers and writers first where a pipe runs dry (removed for readers) | 1.50 | 1.145 | 0.291 |
| A rare machine looks for rare jobs before all others (removed) | 1.48 | 1.142 | 0.285 |

Counting GPUs, giving them a market, and adding their queue to each of their jobs' urgency took it from 1.68 (2.59) to 1.49 (1.65), in one step with the bar above. Those were not timed apart.
Waits cannot fall much further at this size: three caches at 0.8 of their rate, each a shared queue, would by a rough count give 0.19 however evenly jobs came.
What ends the night now is cold data behind links that are 95% busy, and long jobs that cannot be cut.

## Choices

| Choice | Why |
|---|---|
| A slow way out is judged pilot by pilot, and a region is held only to its cap | A region's measured rate cannot tell a slow link from one stuck machine, and holding on it lowers what is measured next. A pilot's own queue can hurt only that pilot. |
| Nothing is held while no upload anywhere gets through | The stores are down then, and work that is done meanwhile is not wasted. |
| Deliveries are barred, not held | They wait safely on stores. Holding them delayed a lone region's last commit from 10 s to 101, for no earlier delivery. |
| An output in a region's stores counts as held there | It needs no order, no room and no new kind of source. Letting its readers in as streaming jobs would have put them before fair share, and never copied for them. |
| A shared link is paced by one cache, as a region's own is | The plan alone would not have bounded misses. |
| Jobs that read the same files are not run together | By a rough count it saves 6% of what `heavy-night` serves, since only whole-file jobs that are not cut keep their copies long enough. It was not built or measured. |

## Wrong guesses

- That counting pieces where they run was enough. A job's whole output leaves from its home, so one step in a small region brought all the other parts in and out over its link.
- That a region with a stalled order should not count as the better one. Orders stalled on loans from the very ways out that were full, so every large region was ruled out. Delivery had outliers of 1.4 to 1.7 until that went.
- That only the largest users need be reordered for the caches' sake. That gained nothing, since most reading is by short tasks and light users.
- That the order of jobs could shorten `night`. On 24 divisible seeds (1.200): tasks' sizes ignored 1.195, jobs that are dear to move before fair share 1.193, thinly read data first 1.197, reclaimable cores counted as half 1.202, `Anchored=15` 1.192, `Piece=0.5` 1.192.
  Undivided (1.301): `Critical=0.45` 1.305, `Unsaved=1.5` 1.305. In the three nights that were traced, slots had moved away from the data and every link was busy.
- That a job should count all the outputs before it. Those drain while it runs. `stampede`'s large new region refused writers for it, and 90% was done at 1.120 against 1.089.

## The scheduler's own time

Every `Match` tried all congested pilots again. Now it does so only for boards that have changed. Over the first 0.15 of a night of 60,000 slots, matching took 11.7 s against 23.4, and all planning 60 against 72, in one run each.
The model no longer needs to skip matches. It had hidden that cost, so **a simulated night is no faster**. The rest of the profile is flat: the sweep is half of planning, and judging ways out adds 5 s.

Known issues 801 and 1225 stay open. No price tells a long job from a short one before it has run, or a batch queue that never moves from a slow one.

## The exact rules in release 0.7

### Rates

| Rate | Comes from | Without it |
|---|---|---|
| A region's way out | `link`, which holds each way | It is measured while uploads pile up. Deliveries count as free. |
| Several regions' links together | `shared_links`. Caches keep their fetches and loans to it. The plan divides it among the regions that are using it, by their cores. A region is behind at most one. | Each region has its own `link`. |
| What a site's pilots can read | `site_links`. It steers jobs, and slows no read. | No limit |
| What a region's caches can serve | Each cache measures its own. | No limit |

### Outputs

A task's first jobs show how large its outputs are. Until then it is taken to write as much of what it reads as recent tasks have. An output counts toward a region's way out unless the region
has stores at two sites and the task has no `--deliver`. A job in pieces counts whole toward its home, and a piece that runs elsewhere counts for its part.

| Case | What happens |
|---|---|
| A pilot's uploads, with those of its running jobs, would take over two jobs' time | It starts only jobs that write little, since an output is lost with its machine. While no pilot's uploads get through, as when the stores are down, jobs go on starting. |
| A region's would, at its cap | The same, for all its pilots. So uploads keep to the cap over a few jobs' time, even where the link is faster. |
| A job's output would leave a region after half of the time that the queue will take, or wait on a pilot for a typical job's time | The job keeps out of that region, if another could fetch its inputs and send its output in two thirds of the time. |
| A region has under half the usual link for its cores | It starts few jobs of a task whose outputs are unknown, also under a new leader that has seen none. |
| The plan needs a way out for over 0.3 of the time, and it is running dry | Jobs that write much go first there. |

Small tasks, merges and interrupted jobs are exempt from the first two rows. `tess why` says when a job waits for this:

```
8 pilots fit it, and 4 have room, but 4 of those do not take it yet: its output would have to wait behind others for a slow link out
```

### Reading

Once running jobs would fill a region's caches or a site's link, a free slot there takes a job that reads less than its share, if one is ready. Otherwise it takes the next in line.
Small tasks, interrupted jobs and those that would end the night keep their turn.

If they would overfill it by a tenth, and pilots report that a tenth of its slots wait for inputs, it is **jammed**. Another heavy reader would only slow the others, so slots there take only jobs that read
about half of their share or less, and otherwise stand idle. Factories start no pilots for the rest, and `tess why` says so. Small tasks, merges and interrupted jobs still start.

### Work follows outputs

An output on a region's stores counts as held there. A job of a chain, a merge, or a job over a dataset made from outputs is therefore ready in that region at once, and reads with no link.
Its inputs are copied to another region, as any others are, only if it would wait for a slot for longer than the copy takes.

### Limits

- Uploads and deliveries are not paced. A wave of jobs that end together sends at the link's full speed, and a task's first wave starts before its sizes are known.
- A new leader learns outputs' sizes afresh, and takes the ways out to be empty of deliveries. Every destination is taken to be outside the job's region.
- Bytes between two regions behind one shared link count toward it, though they may not cross it.
- A region's caches count as one, so a single slow cache is not avoided. Jobs that read the same files are not brought to one machine.
