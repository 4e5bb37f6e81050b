# The tail, traced job by job

Figures are the model's, and times are over the bound. Changes are paired, with their standard errors. **The aims of 1.25 on average and 1.40 at worst are missed:** on fresh seeds `real-8k` takes 1.32, and 1.52 at worst.
Seven bugs that threw work away or kept it waiting are fixed, but no new rule has a gain in the finish that we could resolve. [the-tail.patch](the-tail.patch) has every design below behind a switch, against `0256102c`.

## How to trace

`tessbench simulate --last 200` sorts the last 200 jobs by cause and kind, and lists each one's attempts with their machines' speeds. `score --last 200` gives the mean of that table over its nights.
A job's cause is the largest part of its time beyond its work. `score` also gives the mean end of the last ten jobs without steps, since on a large grid those end the night.

## The causes, before and after

These are `real-8k` on seeds 101 to 120, which nothing was tuned on, for `0256102c` and `98a709e5`. Each cell has the jobs in a night that end after 1.2, their time beyond that, and how many of the 20 nights one of them ended.
Only the last 200 jobs count, so the first row is too low.

| Cause | Before | After |
|---|---|---|
| The last steps of a job that is cut, with or without a GPU | 119, 2.35, 5 | 134, 3.58, 5 |
| A late start | 6.3, 0.41, 9 | 5.6, 0.29, 8 |
| Slow reads | 1.7, 0.26, 3 | 1.8, 0.25, 2 |
| Lost work | 1.7, 0.14, 3 | 0.7, 0.04, 5 |
| A slow machine | 0.3, 0.01, 0 | 0.1, 0.00, 0 |

| | Before | After | Change |
|---|---|---|---|
| Finish, and the worst | 1.355, 1.60 | 1.318, 1.52 | −0.037 ± 0.022 |
| Last 20 | 1.253 | 1.250 | −0.003 ± 0.005 |
| Last ten without steps | 1.239 | 1.222 | −0.017 ± 0.010 |
| Hundredth last | 1.206 | 1.212 | **+0.007 ± 0.002** |
| The links' end | 1.232 | 1.236 | |
| Medium tasks | 2.47 | 2.49 | +0.02 ± 0.01 |
| Done again, % | 4.4 | 4.6 | +0.2 ± 0.1 |
| The planner's seconds, on a shared machine | 122 | 132 | +9 ± 7 |

On seeds 1 to 32, the same rules but for a few small changes gave +0.003 ± 0.016. **Over both sets the finish gains about 0.01, which is within the noise.**
The model changed too. It gave up both attempts of a race in a region that was cut off, where the dispatcher keeps one, and it let a racer that had resumed an image go on alone, where the dispatcher stops it. Neither was measured by itself.

On seeds 101 to 108 of the ten rows with 1,000 slots, finishes changed by −0.03 to +0.05. Only `heavy` moved by twice its error (+0.045 ± 0.021). The planner's time there rose by about a quarter, but the machine's load doubled between the two runs.
The recorded nights of 250 slots, one seed each, rose by 0.025 on average, and `small-caches` by 0.27. We did not find which change that was, if it is not chance.

## What each change gains

These are seeds 1 to 32, where the start takes 1.326, 1.244 and 1.222. Each row is against the one that it names.

| | Against | Finish | Last 20 | Last ten without steps | Medium | Done again, % | Kept |
|---|---|---|---|---|---|---|---|
| 1. The fixes of [moves](bugs/6803-6805-7308-a-move-is-an-offer.md) and [lone racers](bugs/6804-5761-a-lone-racer-and-its-images.md) | Start | +0.015 ± 0.018 | −0.006 ± 0.006 | −0.008 ± 0.010 | +0.01 | −0.04 | Yes |
| 2. [Racing afresh](bugs/5600-image-ties-a-job-to-a-slow-machine.md), and old racers keep their slots | 1 | −0.024 ± 0.014 | +0.001 ± 0.004 | −0.001 ± 0.010 | +0.03 | +0.28 | Yes |
| 3. A second copy for a job in peril that is kept waiting | 2 | +0.011 ± 0.015 | 0.000 ± 0.004 | −0.011 ± 0.007 | −0.02 | −0.03 | Yes |
| 4. Long jobs leave half of an unjudged machine to short ones | 2 | +0.014 ± 0.014 | −0.001 ± 0.004 | +0.006 ± 0.009 | −0.02 | −0.10 | No |
| 5. Jobs without steps go first, on slots and links | 2 | +0.011 ± 0.015 | +0.004 ± 0.007 | +0.001 ± 0.013 | −0.01 | −0.06 | No |

The two parts of row 2 were not measured apart. Its second part and row 3 are kept for their traces, and not for these figures:

- At 40,000 slots, a racer on a fast steady machine had done 0.42 when it was stopped for a waiting job. Its rival was then lost, and that job ended the night.
- A job lost its site in a small region, and waited there for 0.2 with no second copy, since the region's other machines ran only long jobs. That night took 1.62.

## What failed

- **Judging sick machines (4).** A machine with no evidence passes for as fast as its site, so choosy long jobs fill it, and they give no evidence. One of half the usual speed was thought to have 1.0 until 0.9, and ended its night at 1.57.
  The rule did not measurably reduce long runs on such machines, at 8,000 or 40,000 slots. The cause remains, and earlier tables suggest that it matters at the full size.
- **Jobs without steps first (5).** Tasks whose first ten jobs take minutes, and a few others six hours, still began at 0.55 to 0.8. A version in which late regions never put such jobs off seemed to overload small regions, and one night's links ended at 1.37.
- **Progress from bytes read.** A job that streams shows its pace by what it has read. We made the model report that in lumps and by files' costs, as a real program would. Only a third of the long runs stream.
  At a quarter of their length, half of the forecasts of what was left lay between 0.50 and 1.06 of the truth, against 0.38 and 0.74 for the other runs. With row 2 and the next item it gave 1.289 for 1.311 on ten seeds, which resolves nothing.
- **Racing for any gain, once a job would end the night.** It started hundreds more races a night, and racers reached the cap that insurance needs. The time that is left is much underestimated early, at 0.5 for 1.0.
- **GPU jobs with steps after those without.** The night that GPUs end took 1.43 with it, and 1.45 without.
- **A racer for whichever job is forecast to end last, on slots that nobody wants,** was not built. In the night that we looked at closely, under 0.5% of the slots were empty until 0.7. A six-hour job that begins again then ends at 1.3 on the fastest machines.

We did not simulate the simpler rule for races, by which a racer saves nothing and never outlives its rival. It would drop insurance by images, and racers still have three ways to be judged ahead.

## At 40,000 slots

Seeds 1 to 5 took 1.29, 1.35, 1.36, 1.28 and 1.39 before, and 1.24, 1.44, 1.29, 1.31 and 1.44 with all of rows 1 to 5. The links ended at 1.13 to 1.27. We have no run of the landed build at this size, but [two at the full size](where-the-time-goes.md#the-full-size-on-98a709e5).
Of the thirty jobs that were the last three without steps in those nights, 19 had lost work, mostly with a site or a region, and 11 had started late. Many then ran at 0.8 to 1.0 of the average speed.

## Against 0.9.0

Release 0.9.0 and `40288404` each ran their own scoreboard, on a quiet machine of 32 cores. [The manual](../docs/reference/performance.md#nights-in-virtual-time) has the finishes. **The later build is slightly slower.** These are its changes, seed by seed.

| Row and seeds | Finish | Last 20 | 90% of the work | Medium tasks | The planner's seconds |
|---|---|---|---|---|---|
| `real-8k`, 900001 to 900020 | +0.018 ± 0.034 | +0.004 ± 0.009 | +0.017 ± 0.002 | +0.025 ± 0.014 | 94 to 107 |
| `real-8k`, 920001 to 920032 | +0.020 ± 0.019 | +0.015 ± 0.006 | +0.022 ± 0.002 | +0.023 ± 0.016 | 99 to 112 |
| `heavy-8k`, 900001 to 900010 | +0.031 ± 0.011 | +0.026 ± 0.005 | +0.013 ± 0.003 | +0.054 ± 0.018 | 90 to 100 |
| `heavy`, 900001 to 900012 | +0.026 ± 0.009 | +0.019 ± 0.006 | +0.020 ± 0.006 | −0.040 ± 0.041 | 8 to 8 |
| `real`, 900001 to 900012 | −0.066 ± 0.094 | +0.014 ± 0.012 | +0.019 ± 0.007 | −0.071 ± 0.041 | 9 to 9 |

Over all 52 nights of `real-8k`, the finish changes by +0.019 ± 0.018, which is not resolved. The delay of the bulk of the work is. Seed 900003 went from 1.38 to 1.92, and seed 920019 from 1.27 to 1.66. Neither was traced.
The comparison spans every change since the release, those of the model included, and we did not find which one costs the time.

## What stands in the way

| Aim | What is in the way | The measurement |
|---|---|---|
| 1.25 on average | **The links.** They end at 1.23 on the fresh seeds, and the last steps need about 0.03 more. No rule for slots can reach the aim. | Six nights of 20 had links ending at about 1.25 or later. The hundredth-last job of seeds 1 to 10 ended at 1.168 in [the last account](what-is-left-of-the-night.md#the-account), and ends at 1.186 before these changes. We did not find out why. |
| 1.40 at worst | Long jobs that nothing foretells, and GPUs | Eight nights of 20 end with a late start. On seed 3, a task that cannot save comes at 0.43, and every steady GPU is busy from 0.6 to 1.1. |
| 1.25 at the full size | **Speeds are hardly known,** so a job that must begin again does not get a fast machine. | Learned speeds are off by 0.10 to 0.12 in mid-night, where the true ones spread by about 0.14. For all their choosiness, long jobs run at 1.03 on average, and a fifth of them under 0.9. |

A job of 0.74 that begins again at 0.55 ends at 1.16 on a machine of 1.2, and at 1.37 on one of 0.9. So the next thing to try is a short benchmark that each pilot runs, which would also expose sick machines and outlive a leader. It is a new feature, and the model would have to say how far such a score misleads.
