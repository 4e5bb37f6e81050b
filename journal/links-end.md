# What is left of the links' night

Figures are simulated, and are times over the bound. Trials used seeds 1 to 15 of `heavy-night` at 1,000 slots, and 1 to 5 at 8,000. The measure is when 99% of the bytes that no region had have landed.
Its paired standard error is 0.003 to 0.006, where that of the finish is 0.01 to 0.03. The trials ran on the forecasts of `67c4bacf`.

## The problem

The links end the heavy night at 1.15, and an offline optimum needs 1.05. [An earlier entry](second-copies.md) found no rule that moved them. This time each order carried the reason for which it was given,
and each block that landed was checked against all that any region had ever held ([`links-end.patch`](links-end.patch), which also has every switch below).

| The links' time, until the last first copy | 1,000 slots | 8,000 slots | Could a planner spare it? |
|---|---|---|---|
| First copies, while both origins are up | 0.727 | 0.701 | No. Of all first copies, 0.05 is rounding to blocks. |
| While one is down: first copies | 0.186 | 0.207 | No |
| . . . second copies from the other origin | 0.043 | 0.025 | Some. Most are of files whose holder is cut off, or has other columns. |
| . . . the rest, for which it has no rate | 0.14 | 0.14 | No, and second copies from regions are free then. |
| Second copies at other times | 0.128 | 0.075 | |
| . . . to leave a thin way out | | 0.020 | Yes, if the job can wait |
| . . . for jobs that need GPUs | | 0.016 | Only by the luck of an outage |
| . . . of other columns, or for a job whose files lie in two regions | | 0.017 | Only by foreseeing later tasks |
| . . . to balance the slots | | 0.007 | Yes |
| . . . of what a wiped cache or a cut-off region had | | 0.006 | No |
| Idle, or carrying steps' outputs | 0.028 | 0.013 | Hardly |
| **In all** | **1.25** | **1.16** | |

Only 0.006 of the second copies at 8,000 slots was never read. So they are not mistakes: nearly each is one that some job needed, given where its files had gone before it was submitted.
With the copies for GPUs and faults, a planner that cannot see the future has a floor of about 1.09, and 1.11 if later tasks go on splitting files differently.

## What each change gains

| Alone, at 1,000 slots | 99% of first copies | Kept |
|---|---|---|
| While links are the limit, a job waits for its thin way out, and its inputs are not copied | −0.023 | Not like that. Long jobs waited too, and some nights took 1.55. |
| **The same, only for jobs with time to spare,** with the next row | −0.019 | Yes |
| **Slots are priced against the night's end,** and not against each other | −0.007 | Yes |
| Only while the plan needs that way out for under 0.7 or 0.8 of the time | −0.016; −0.014 with the limit on length | No. It would leave an idle grid waiting. |
| Copies of what a region holds wait until their job is urgent | −0.012 | No. They are only put off, and the stronger form had 90% of the work done 0.035 later. |
| Second copies count a hundredth unless they beat the toll | −0.007 | No. It added nothing to the others. |
| Only the nearest region completes a job, by a factor of 1,000 | −0.001 | No |
| A task's first copies all go to one link; only if another task reads them | 0.000; −0.004 | No |
| A busy origin sends nothing that a region holds | +0.002 | No |
| Any link may take a file of a job with steps; three times the value for hungry regions | +0.005; +0.003 | No |
| Jobs that need GPUs go first there | 0.000 | No. GPUs do stand idle for half of the night, but its last such jobs were submitted late. |
| Light readers first from 0.7 of the caches' rate, and not 0.87 | | No. 90% is done 0.011 sooner, and medium tasks take 0.08 longer. |

At 8,000 slots the two that were kept gain 0.009 ± 0.004. Without the limit on length, and with three of the others, it was 0.022. Letting more jobs wait, by their likely length and not their worst, gained 0.002.

## The second design: solving the placement every minute

It is `staging/solve.go` in the patch. Each minute it sorts the jobs that are ready nowhere by urgency, and gives each to the link where it would end least after the forecast end of the night,
then adds fewest bytes, and then lands soonest. It counts what it has given to each link and each region's slots, and which files will be there. A link takes only its own jobs, while it has any.

| Against the prices, on like settings | 99% of first copies | Second copies | 90% of the work |
|---|---|---|---|
| 1,000 slots, ten seeds | About +0.005 | The same | The same |
| 8,000 slots, four seeds | +0.004 | +0.004 | −0.005 |

It is no better, and sorts the whole window each minute. The account says why: two links seldom race for the same job, and that is all that a central solution removes. It was not tuned.

## Files on order

Four files on a link had applied only while links were the limit. The cause is that each file comes from one mirror, so it now applies wherever a link awaits an origin with mirrors.

| Four files | `heavy-night`: 99% of first copies | `night`: finish |
|---|---|---|
| Never | +0.028 | |
| Always | −0.005 | +0.05 ± 0.02, with more second copies |
| After a first copy | Two nights were far worse, by the long waits above | +0.02 ± 0.02 |
| **From mirrors** | As before | As before, since it has none |

## Skims

The last commit had risen from 1.07 to 1.22 of the bound once third copies were counted. Outputs then fill the ways out for 0.9 to 1.1 of the bound, which counts only the 70% that are delivered.
So the last *delivery* cannot come much before 1.1, but a region with stores commits without waiting for its link. Two rules stood in the way, and half of the links' night went on copies that they had caused.

- A region refused a writer if any other's queue was a third shorter. A thin link with an empty queue so turned all the large regions away, though it could take only a few jobs.
- A region without two stores compared its queue with others' queues, though they would have committed at once.

| Ten seeds | Last commit | Last delivery | Second copies |
|---|---|---|---|
| Before | 1.21 | 1.28 | 0.65 |
| Regions with no stores compare commits | 1.21 | 1.29 | 0.67 |
| Nobody expects better than the average queue | 1.24 | 1.34 | 0.43 |
| Both | 1.11 | 1.32 | 0.43 |
| **Both, with 0.8 of the average** (twelve seeds, from 1.23 and 1.28) | **1.12** | 1.29 | |

Neither does anything alone. Deliveries would end sooner if stores sent them before third copies, which was not tried.

**The model missed a flaw that real nodes showed.** With two regions of like links, each left the writers to the other, and both stood idle for minutes. Regions without stores are now judged first, and the others compare only with those that take the job.
In `internal/simgrid`, 320 writers on two such regions took 759 s before, 851 s with the flaw, and **366 s** now, in one run each. The test takes too long to keep ([`links-end-simgrid.patch`](links-end-simgrid.patch)).
There a region with no store at all got about half of its link's rate, presumably since each output crosses twice. The planner counts it once.

## What could not be deleted

| Taken out together | Finish |
|---|---|
| The hurry of second copies, the discounts for a raced copy and for a file that is placed, and `Late` | +0.054 ± 0.019 on `heavy-night`, +0.043 ± 0.011 on `night` |
| The first three, the floor on a copy's gain, and the rules for slow links and for jobs with no gain | +0.04 and +0.03, and −0.03 with steps, each ± 0.02 |

They were not taken out one by one. On 48 nights of `small-caches`, neither the rationing of refetches nor the rule for clogged caches changed the finish or the refetches beyond the noise.
But those nights refetch only 5%, and the rules are there for ones that near 30%.

## The model's speed

A `real-night` of 8,000 slots takes about 100 s of a core, and half of that is the sweep. The profile is flat: nothing else takes over 7% by itself.
Valuing a file allocated for each region, and the model searched each pilot's kept inputs one by one, which was 6% at 100,000 slots. Mending those and some smaller things took 99 s to 89, in one pair of runs, with identical results.

## On fresh seeds

Seeds start at 7001. Both builds have the mended forecasts, and differ only in the changes that were kept.

| Before, and after | Seeds | Finish (error of the difference) | Aim | Bytes on links over bytes read, % |
|---|---|---|---|---|
| `skims`, last commit | 12 | 1.26, **1.15** (0.02) | | 9.1, 9.1 |
| . . . last delivery | 12 | 1.31, 1.33 (0.01) | | |
| `heavy-night`, 8,000 slots | 5 | 1.23, 1.23 (0.01) | 1.15 | 12.2, 12.1 |
| `real-night`, 8,000 slots | 5 | 1.48, 1.45 (0.03) | 1.2 | 12.3, 12.2 |
| `heavy-night`, 1,000 slots | 12 | 1.29, 1.30 (0.01) | | 13.1, 13.0 |
| Its third night | 12 | 1.38, 1.41 (0.02) | 1.28 | 20.5, 20.4 |

**Only `skims` ends sooner.** The links carry a hundredth less, which is too little to show in the finish or in a replay, and none was run. On the trial seeds `long-jobs` ended 0.12 ± 0.06 later over five nights, and no other row of `quick` moved beyond its noise.
On later code, twenty nights of it with and without these changes differed by 0.02 ± 0.02. The three late ones that were traced ended on a long job that had started early and lost its machine.
Most of the third night's difference is seed 7008, where origins had to send 22% more that night. On the other 23 trial and fresh seeds they sent 5% less to 2% more. It was not traced.

## What stands in the way

- **The first night.** The links end at about 1.15, and no planner that cannot see the future gets under about 1.09. Rounding to blocks costs 0.05, which is as much as all that is left to the planner.
- **The third night** is bound by the slots, and not by the links. Nine tenths of its work is done at 1.20, with slots waiting for caches an eighth of the time. At 1,000 slots a region has three caches, so much of that is plain queueing.
- **`columns`** stays at 1.09. Its first copies alone take 0.95, second copies 0.07, and links wait for a mirror for 0.02.
