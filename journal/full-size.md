# The heavy night at full size

`heavy-night` took 1.24 times its bound at 8,000 slots, and had never been run to its end at 500,000. There it took **1.54** on seed 1, or 12.4 h. It now takes 1.26 on average.
All figures are simulated, and give the finish over the bound. Trials used seeds 1 to 36, on a busy machine.

## What changes with the size

Three things differ above 250,000 slots, and no smaller night shows them.

| | At 8,000 slots | At 500,000 |
|---|---|---|
| The window | Four jobs for each core, which is nearly the whole queue | A million jobs, which is under half of it |
| Slots for each cache | 190 | 1,250, so that far fewer wait in line at the same load |
| The unluckiest job | One of 80,000 | One of five million |

Trials therefore used a **stand-in**: 20,000 slots, built privately with two jobs in the window for each core, and three caches in a large region. It takes 100 s.
It found the window's fault in its first run. It overstates the waste on links (0.12 of the bound against 0.08) and the waits for caches (12% of slot time against 9%).

## What ended the night

| The last jobs | Cause | Now |
|---|---|---|
| Were long, and started at 0.65 | Each user's tasks entered the window in the order of their arrival, so the planner first saw a heavy user's long jobs then. | The task with least in the window is read next. One that has under eight jobs there, or whose jobs must soon start, may overfill it. |
| Were forecast at a quarter of their length | A task's first jobs to finish are its shortest, and a new leader knows only their mean. | Until half have finished, a job is feared to take 1.3 times as long as any has run. |
| Had waited an hour for 50 GB | Urgency had no reading in it. | It counts the bytes at about three cores' share of the caches. |
| Saved, and ran at 0.75 of the average speed | Only machines under 0.7 counted as slow. | Those under 0.85 do. |
| Could not save, and ran at 0.3 | They started soon after the election, which forgets all speeds. Racers took only idle slots, and there are none until 0.95. | A **rescue**: the racer displaces a job that saves, of the same user or of one who has had much. |
| Needed seven seconds and a GPU | Their inputs were ordered from a region that sent nothing, and after each ten minutes from the same one again. | A lender with a stuck order comes after a capped origin. |

The first three and the speed-ups were in the first full-size run, on seed 1. Its links ended at 1.09, all but three jobs by 1.20, and those three at 1.21, 1.28 and **1.39**. All three were of the fifth kind.

The stand-in gave these, on seeds 2 and 3 unless a row says otherwise. One job sets a finish, so only the first row is beyond the noise.

| Change | Without | With | When 25 jobs were left |
|---|---|---|---|
| The even window, taken from the final code; seed 2 | 1.38 | 1.16 | 1.29, then 1.16 |
| The same when it was added, with the model's fix below | 1.40, 1.39 | 1.41, 1.19 | 1.30 and 1.29, then 1.16 |
| Fearing long peers, taken from the final code; seed 2 | 1.23 | 1.16 | 1.18, then 1.16 |
| That, reading time and `Slow=0.85` together; the last two were not run alone | 1.27, 1.17 | 1.17, 1.16 | 0.01 sooner |
| Rescues, taken from the final code; seed 2 | 1.16 | 1.16 | No change |
| The same when they were added; seeds 3 and 6 | 1.28, 1.23 | 1.25, 1.17 | No change |

The lender's rule was not measured alone. The model had one fault: a job that was still copying its inputs could count as having saved, and so was moved in vain.

## On fresh seeds

Seeds start at 18001. The full-size runs had the scheduler of `5b094530`, in a build that also traced and used huge pages. The others ran on `c18499bd`, which adds only that a rescue keeps off its own host.

| Slots | Finish | Hours | 99% of the work done | Stalled |
|---|---|---|---|---|
| 1,000, 16 seeds | 1.35 on average, 1.44 at worst | 10.9 | 1.23 | 21% |
| 8,000 | 1.20, 1.28, 1.22 | 10.0 | 1.11 | 14% |
| **500,000** | **1.37, 1.20, 1.21** | 11.0, 9.7, 9.7 | 1.01 | 10% |
| 30,000, third night with factories | 1.42, 1.68, 1.36 | 9.9, 11.5, 9.6 | 1.23 | 14% |

The mean at full size meets the aim of 1.30, and **seed 18001 misses it**. Its last job was one of six hours that had reached 87% in a small region, apparently while that was cut off, and went on elsewhere from 41%.
**The third night misses 1.20 by far,** and is no better than the 1.51 of before. Two trial seeds of the stand-in had given 1.27 and 1.29, and the difference was not traced. Runs of 100,000 slots were stopped for lack of time.

## The time that it takes

The guess was that a few things grow faster than the night. Up to 40,000 slots nearly nothing did: each job cost 1.1 ms, and no function had over 5%. These appeared only at the full size.

| Share of the CPU | Cause | Now |
|---|---|---|
| Up to 31% | Each search passed over thousands of jobs for which other pilots were making room. | Those have lanes of their own. |
| Up to 32%, with the last | Thousands of pilots had cores left and no memory. Each review of a failed job, and each reservation's end, had them all search again. | Neither does. One such pilot asks for its shape, and a job behind many like it wakes nobody. That left 5 to 7%. |
| 6% | A sorted list of the jobs that wait for their saves' region | A heap |
| 5% | Every order was checked after every slice of the sweep. | Once for each instant |
| 4% at any size | Listing stocks visited every job. | A stock has what the list needs. |
| 4% at any size | A failed job walked maps of every shape's pilots, for each region. | It stops at the first that will do. |

Above 500,000 entries the sweep is also half as frequent, and the model keeps its events by step and its replicas by file. The changes were not timed apart; the shares are from profiles.
A night took 110 minutes, of which the scheduler had 61. Three at once now take 56, of which it has 31, in 15 GB each. Its longest call fell from 2.7 s to 1.5. **The aim of 20 minutes is missed.** What is left is flat, and mostly waits for memory: the model has 30%, matching 25% and the sweep 20%.
Huge pages gave 12 to 20% in one trial, but Go has no plain way to ask for them.

Two faults of the plan were found on the way.

- Of over 8,192 groups of jobs, every nth stood for all. A few groups have most of the work, so at 30,000 slots the horizon read 0.86, 0.53 and 0.43 in successive samples. Groups are now chosen by their jobs, and the large ones always.
- A price that was once no number stayed so. A pass now leaves a price where it is if its target is no number, and run times are checked before they enter any sum.

## The third night

[An earlier entry](heavy-tail.md#the-third-night) argued that the bound credits fetching by day what nothing announces, and that 1.20 is out of reach for that reason. The first half is true, but it does not move the bound.
Old datasets are 3 PB, which the links carry in 5.2 h, or in **6.3 h** with the origin's outage. Call that the bound without foresight. The frozen one is set by the slots, at 6.8 to 7.2 h, so it stands either way.

What is hard is that three things are nearly full at once. Slots need 7 h. Caches serve 52 PB for 40 that are read, since blocks are whole and restarts read again, and that takes them 7.2 h.
Links carry 3.3 to 3.5 PB of old data, 0.3 PB of other first copies and 0.3 to 0.5 PB for GPUs, thin ways out and balance, which takes over 8 h.

The bytes of two nights of 8,000 slots, scaled to the full size, showed one real fault. Idle links completed files that one task had scanned, and those pushed out the only copies of data that was still in use.
A file that was fetched for one task, and that no other has read, is now neither completed nor copied, and is evicted first.

| Seeds 2 and 3, in PB | Before | After |
|---|---|---|
| Scanned data in the caches at dusk, of 24.5 | 4.2 and 4.8 | 0.15 and 0.18 |
| Scanned data fetched by day | 0.26 and 1.16 | 0 |
| Further copies of the data that was warm at first | 5.7 and 4.3 | 8.8 and 7.7 |
| Data in use, or new, that was missing at night | 0.38 and 0.48 | 0.27 and 0.12 |
| When all but 100 jobs had ended | 1.30 and 1.22 | 1.27 and 1.20 |

The third night of `night --divisible 0.7` takes 1.106 with that rule and 1.098 without, over 12 seeds, which is within the noise.
**Copies by column were not built.** At dusk the caches hold 95% of the day's new data whole, so they could win under 0.02. Factories were not changed.

Two third nights of 1,000 slots were traced. Slots waited for caches for a fifth of the time, since 70 of them share three, and were busy until 1.25. Copies for GPUs and thin ways out took 0.08 and 0.20 of the links' time.
One night then ended at 1.60 on a four-core job of 0.64 that started at 0.78, and the other at 1.58 in the queue for its ten GPUs.

## What did not help

| Tried, on two seeds of the stand-in | Result |
|---|---|
| A job that copies its inputs counts as stalled from its start | Stalls stayed at 13%, and a night that only sites' links bound took 116 s in place of 100. |
| A pipe is jammed at 5% of its cores and 0.8 of its rate | Stalls fell from 13% to 8%, but those slots stood idle, and the bulk of the jobs ended 0.03 later. The caches are the limit, and not the waiting. |
| Jammed at 1.5 times its rate, with no stall seen | Stalls of 12.5% against 13.1%, and no shorter third night |
| Unstarted steps count at a run's own pace, so that it is trimmed sooner | Half as many races again, and no shorter third night |
| `Critical=0.45` | 1.18 and 1.20 against 1.27 and 1.17. Better forecasts did as well. |
| `Near=30` and `Finishing=6` | Files that two regions fetch fell by 0.001. |
| Unseen tasks are read first even while the window has room | On `night`, medium tasks went from 1.16 to 1.23 times their fair share, since the first wave went to the users with most tasks. It is 1.17 now. Ties among ranks were blamed first, wrongly. |

## What is left

- A long job that a cut-off region is running is started again elsewhere once it looks late, and the region's lead can then be lost.
- An election forgets machines' speeds, tasks' spreads and outputs' sizes. Most late jobs started soon after it.
- A job of six hours is 0.86 of the third night's bound, so it needs a machine above the average and no waiting. Nothing knows its length when it starts.
- Caches serve a third more than is read. A restart copies its inputs again, and each piece copies a whole file for a few slices.
- At full size, medium tasks take 3.0 times their fair share, and small ones wait 32 minutes more than they must at p99. On seed 1 before, that was 2.9 and 30.
- A rescue has been tested in the scheduler and the model, and not on real processes.
