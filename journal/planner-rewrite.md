# A planner built on one plan

Figures are finish time over the bound in virtual time, unless they say otherwise. "The release" is 144a510: 5283ddd's planner under the new instrument.
Tuning used seeds below 900, and hunt nights 1 to 100. Seeds 901 to 905 and hunt nights 10,001 to 12,000 were kept for reporting. [The first planner](planner.md) has the older history.

## The problem

The release had 85 weights, and prices, yields, earmarks and a bonus for first copies that all stood in for the duals of one linear program.
With the real ratio of cache to link it took 1.38 to 1.61 at full size.

## The options

| Option | Verdict |
|---|---|
| Keep it, and add cuts | Not built. It would have kept the 85 weights. |
| Solve the program on a sample of jobs | Not built. 2,000 jobs leave each region's load 10% wrong. |
| **Follow its dual, smoothed, over groups of jobs with equal costs** | `balance`, 260 lines. A demand and a toll for each region give the gain of a copy and the regret of not running a job. |

The indexes, the accounts of the caches' room and the rationing of refetches were kept. There are 29 weights in one value; some constants remain beside the code that uses them.
The code is not smaller, since pieces came with it.

## What went wrong on the way

Means of 4 to 6 seeds at 1,000 slots, so differences under 0.04 are unproven.

| Finding | Evidence | Remedy |
|---|---|---|
| At the plan's equilibrium every file is worth about the toll, so idle regions fetched data of 2 core-seconds a megabyte beside data of 200. The plan has no time in it. | `night` 1.53, where the release had 1.41 | `Hunger`: 1.47 |
| Several regions each fetched the first file of the same job. | 0.2 of the links' night was never read | `Near`: 1.37 to 1.30 with 0.7 divisible |
| With a logarithmic demand, the latest region counted little more than the others. | | `Convexity`, with `Turns`: to 1.27 |
| A link was refused an origin that had 0.66 of a link to spare; and the model let one dry source block all orders. | Hunt 1.26 | 1.20. The model now stages from each source side by side, as caches do. The release's figures are from before that change. |
| Ordering mobile jobs by rank alone ignored fair share for jobs with no inputs. | Found by reading | A tier of their own, by fair share |
| A link whose source was busy seemed to have nothing to stage, and so let streaming jobs fill the origin. | Full size only: seed 904 ran with links half idle all night | The refused file's value counts, and misses get half an origin. Found last, on a reporting seed. |

No gain: past reads as a forecast of future ones; turns at a source by toll and not by file; a sharper gain (the finish was 0.03 to 0.07 later); a longer horizon for the links (0.05 later);
counting first copies more as the links fill.

## What each mechanism gains

All were switched on or off at random together, in 140 pairs of opposite runs over `night`, `stampede` and hunt nights, and the effects fitted. So each figure is that
mechanism's own gain, averaged over the others' states. It is the change in the logarithm of the finish from switching it on, with a standard error of 0.007.

| Kept | Effect | Deleted | Effect |
|---|---|---|---|
| Favouring the nearest region | -0.026 | Adding the difference in demand to a gain | -0.001 |
| Preempting for a long job | -0.017 | A floor under a copy's value | 0.000 |
| Finishing begun jobs | -0.010 | More copies for a user who lags (equal users: 1.07 apart with it, 1.08 without) | +0.007 |
| Leaving jobs to other regions | -0.009 | Preferring regions to a strained origin | -0.004 |
| No copies from a region whose outputs fill its link | -0.008 | Urgency for width | +0.006 |
| Hunger (0.008 earlier at 90% of the work) | -0.005 | Running a task's first job early | -0.003 |
| Steps of partly held jobs (another trial of 100 pairs) | -0.011 | Reserving a pilot for a late or interrupted wide job | +0.002, +0.009 |
| First copies count double (60 pairs) | -0.010 | Streaming before slots are idle | -0.002 |
| ...and more for long jobs (60 pairs; as a square it cost 0.012) | -0.012 | | |
| Dear-to-move jobs first (100 pairs) | -0.016 | | |
| Steps run where scattered files are: `split-inputs` 1.41 against 1.71 | | | |

Earmarks, moving running jobs to idle regions, and idling a link for late tasks were not carried over. Without the last, `late_tasks.py`'s seeds 1 to 12 end 8% sooner, and three of their nights refetch over 1.3 (at worst 1.58) where none did.

Some are within the noise of the finish, and stay for another reason:

| Mechanism | Effect | Reason |
|---|---|---|
| Weighing reclaims; extra urgency for jobs that cannot save | -0.004; -0.001 | P6 |
| Short tasks first | -0.007 | Medium tasks' turnaround falls by 0.15 of fair share's |
| Shorter tasks first within a user | +0.006 | The same, by 0.05, which is unproven |
| A slot stays with its user | +0.004 | Sandboxes are reused 88% of the time, not 12% |
| Preempting for a wide job; wide jobs take room first | -0.001; -0.003 | A wide job would wait for a whole job's time |
| Frugal links; their patience; rationing; finishing when clogged | Refetch -0.02, -0.04, 0.00; finish -0.02 | P4's aim. Rationing showed no gain in 120 pairs of small-cache nights. |

These trials were at 1,000 slots or fewer. The tail at full size is the largest of two million draws, and a mechanism that is noise here may matter there:
seed 905 ended on two-core jobs, after two of the rules for wide jobs had been deleted.

## The hunt

`tessbench hunt` varies 18 ratios. On 2,000 fresh nights with nothing divisible, on 95d5ca9:

| | Geometric mean | p90 | p99 | Worst | Over 1.5 | Unfinished, or refetch over 1.3 |
|---|---|---|---|---|---|---|
| The release | 1.204 | 1.47 | 1.96 | 2.77 | 181 | 0 |
| This planner | 1.201 | 1.46 | 1.98 | 2.33 | 163 | 0 |

127 nights are over a tenth faster, and 111 over a tenth slower (at worst by 1.64 times; seeds 11918, 10845, 10020 and 10179 are the ones to look at next). So undivided it is no better on average.
The slowest that were read have half their slots behind one link that cannot feed them, which the bound does not count.

## What still holds the night up

- **Links, after slots have moved.** A region that loses 60% of its slots holds sparse data, and moving that takes the rest of the night. Only foresight avoids it.
- **Boundaries.** A job that cannot be cut needs up to 16 neighbouring files, so a cold dataset shared among regions is fetched about 1.5 times. `cold-work` is slower than on the release for this reason, as far as it was traced.
- **The tail of jobs that cannot be cut**, whose lengths are unknown by 20%.

[The trials](planner-trials.md) go on from here.

## The exact rules in release 0.7

### The plan

The planner keeps a division of all waiting work among the regions, such that their slots finish together and their links keep up. Each region has a few prices:

- Its **demand** for work is higher the sooner it would finish.
- Its link's **toll** is higher the longer it would need for the bytes that the plan sends over it.
- Its steady cores, which are never reclaimed, have a **premium** if the jobs that can have no others would queue for them until near the end, or beyond. Only those jobs pay it.
  So have its GPUs, and its machines with tags that under half of the grid's cores have. Inputs go first to such machines as they run dry.
- Its way out and its caches charge **dues** on what a job writes and reads, which rise steeply as they would finish after the slots.

A job goes mostly to the regions where the demand, less any premiums, the dues and the toll on the bytes that it lacks there, is highest. A file's bytes are shared among all the jobs that read it,
so popular data is cheap to move. The plan is not carried out as such. It says what a copy gains, and which jobs a region should run first.

### Which bytes a link carries

| Case | What happens |
|---|---|
| A job is long, against the time that the queue will take | Its bytes count up to three times, and tens of times where they are to go in any case. So the last bytes to cross are those of short jobs. |
| No region can run a job | Its bytes count twice, mostly in the region that lacks least, and hardly anywhere else while links are the limit. A slow link does not begin a job that it would complete late, if a much faster one is at work. Once it could no longer end with the rest, they are worth something to every link, whatever the plan says. |
| Each of a job's files is held somewhere, and the job can be cut | Nothing need be copied: its steps run where their files are. |
| A region is running dry | Any work is worth more to it. |
| A region would run under a hundredth of some jobs even if it had their inputs | It gets no second copy of those. |
| A small task, or a job that has waited 16 typical jobs' time (at most 720 leases) for data | It is **due**: one region completes its inputs, until another lacks less of them and would need half the time. Due jobs get up to half of each link's bytes, users with the fewest such bytes first. |
| A task streams, fetches under 60% of its files, and has no known columns | Nothing is staged for it. Jobs that cannot wait go where they would be fed fastest. The others are let in while their measured misses fit in 35% of the link, or 80% if it has nothing to stage, and in half of the origin's `egress`. |
| A job's inputs would take over 95% of one of the region's caches, counting for a streaming job what is there and what it will read | The same: it fetches as it runs, through a quarter of the caches that is set aside for it. |
| A task streams inputs that exceed a cache, and none of its jobs has run | One job is given room for all of them. After a fifth of its time, or five leases, it keeps only what it is seen to need, and others start. |
| A factory could start pilots | Their slots count as half each, so data is staged before they start. |

A link has 0.4 s on order, or more if its round trips or its jobs are long. Its rate is measured, under the region's `link` cap if there is one.

### Limits

- The planner cannot see past the window, or tasks that have not been submitted. It may evict what they will read, and it does not idle a link to wait for them.
  Tasks that keep returning to data far larger than the caches can pass 1.3.
- It cannot know which regions will lose their slots, or which data will be popular. When the links need most of the night, they and not the slots set its length.
- Links take turns at an origin only if `grid.yaml` caps its `egress`. Without a cap they share it evenly, and an empty region fills more slowly.
- Checkpoints that follow their jobs to another region are not budgeted. Copies of checkpoints take up to 3% of a region's way out.
- Jobs that fetch as they run use the origin, unless the file is on order from a region.
- A region lends a selection only if it holds the whole file or was sent that selection, even where others cover the same columns.
- After an election, use is recalled from daily totals as if it had been even through each day, so a half-life of hours recalls it only roughly. Tasks' mean run times are recalled; their spread, the forecast and the sites' reclaims are learned again.
- A job that cannot save and loses its machine late can end the night.
- The plan has no time in it. Long jobs' inputs go first, but it does not know that more work will come, so it is at its worst where links are the limit.
- The plan prices steady cores, and up to 14 sets of tags or GPUs, but not memory. It counts jobs that need much against all the cores of a region that fits them.
- Running jobs' inputs may take only five eighths of a cache, even if they are all there already. Slots can stand idle beside a cache that one task's data nearly fills.
