# What ends the heavy night

With columns, prices and racing, `heavy-night` still took 1.4 times its bound. Figures are simulated, and give the mean finish over the bound, with the worst seed in brackets.
Trials used seeds 1 to 30 at 1,000 slots. A mean of 16 such nights has a standard error of about 0.02.

## Where the time went

Every order was classed by why it was given, and the last 64 jobs of each night were traced. On seeds 1 to 10 the night took 1.44, and its last cold byte landed at 1.32.

| Link time, over the bound | Before | After (seeds 1 to 20) |
|---|---|---|
| Cold blocks | 0.94 | 0.93 |
| Lost while one origin is down, by calculation | 0.14 | 0.14 |
| Inputs that must go to the GPUs | 0.048 | 0.049 |
| Cold files that two regions fetch for neighbouring jobs | 0.048 | 0.032 |
| Warm files of a wiped cache or a cut-off region, which now works on alone | 0.036 | 0.017 |
| Inputs that leave a region with a thin way out | 0.034 | 0.025 |
| Other copies of what some region holds | 0.045 | 0.056 |

So the first two rows put a floor of about 1.07 under any planner, and no one waste is large. The other 0.12 came after the links, from a different job in each night.

| The last job | Cause | Now |
|---|---|---|
| Was long, and started at 0.8 | Once prices settle, every copy that the plan counts on gains the same for each byte. First copies count twice, so a long job that had to leave a small region waited for all the cold data. | **Hurry:** planned copies go in the order of their jobs' need. |
| Waited behind a link a tenth the size of others | A link with nothing better takes any file, and the fast ones then leave the job to it. An interrupted job would only borrow, even from such a link. | **Slow links** begin no job that they would complete late. |
| Ran on a machine of 0.4 the speed | Its forecast had always nearly run out. A job that had waited a tenth of its time for inputs could not be moved. A job's patience for a better machine ran out before its turn came. | On **slow machines** a job counts as one of its task's longest. |
| Had stalled for a third of its time | Heavy readers went on starting at a full cache or site, where all share alike. | A **jammed** pipe takes no more of them. |
| Had 60 steps, and was never trimmed | A relay had handed it out. | Such a **handout** is stopped and resumed. |

The test of the last row on real processes showed more: after a lost or stopped attempt, a real leader never cut a job again, though the model did. It now trims the next attempt once that has resumed.
The model still cuts such a job when it is bound, which is a little sooner.

On `skims`, seeds 15002 and 15009 took 2.2 and 2.8. A leader that had seen no output expected none, so a small region took a whole first wave of large ones. With a prior of a hundredth of what is read they take 1.29 and 1.07, and without it 2.52 and 2.22.

## What it gains

Seeds from 17001, which nothing was tuned on. "Before" is `e294d2c1`. "After" is `86dc9701`, in which a cut-off region also works on.

| | Before | After | Bytes on links over bytes read, % |
|---|---|---|---|
| `heavy-night --full-size --scale 8`, 3 seeds | 1.46 (1.74) | **1.24 (1.28)** | 14.5, then 12.6 |
| `heavy-night`, 16 seeds | 1.43 (1.76) | 1.36 (1.53) | 14.6, 13.2 |
| Its third night, with factories | 1.69 (2.01) | 1.52 (1.73) | 22.9, 20.9 |
| `columns`; `skims` | 1.10; 1.09 | 1.09; 1.09 | 15.3, 14.9; 9.3, 8.6 |
| `night`; with `--divisible 0.7` | 1.34; 1.22 | 1.34; 1.22 | 3.0, 2.8; 2.8, 2.6 |
| `stampede --divisible 0.7` | 1.27 (1.52) | 1.28 (1.40) | 2.8, 2.6 |
| `reclaim-wave` | 1.32 (1.73) | 1.35 (1.72) | 2.8, 2.7 |

The last row may be noise, and was not traced. On `heavy-night` a small task's extra wait at p99 **rose** from 27 s to 30 at 1,000 slots, where it is 25 without the hurry. At 8,000 slots it fell from 34 minutes to 31.

| Each taken away alone, on the same seeds | 1,000 slots | 90% done | 8,000 slots |
|---|---|---|---|
| Nothing | 1.360 (1.53) | 1.085 | 1.24 (1.28) |
| Jams | 1.366 (1.49) | 1.113 | **1.43 (1.59)** |
| Hurry | 1.364 (1.52) | 1.077 | 1.28 (1.33) |
| Slow machines | 1.393 (1.84) | 1.084 | 1.25 (1.29) |
| Slow links | 1.380 (1.52) | 1.089 | Not run |
| Only the nearest region begins a job | 1.374 (1.60) | 1.083 | Not run |
| Stopping handouts | 1.360 (1.53) | 1.085 | Not run |
| The sparser sweep | 1.349 (1.49) | 1.087 | Not run |

At 1,000 slots **no one row is beyond the noise**, since each rule ends a tail that few nights have. Handouts ended 2 of 20 trial nights, at 1.57 and 1.71, and none of these.
On `skims` (1.085, worst 1.15), a way out's allowance now shrinks as the queue ends; without that it takes 1.090 (1.24). The floor on a second copy's gain saves 2% of the bytes of `night`.

### The scheduler's time

The sweep is up to four times sparser on a long queue, a seat keeps its lanes in order, a slow machine gives up a lane after four refusals, and a job that only changes boards wakes no pilot.
In CPU seconds, one run each, with generating the scenario: the first 0.06 of a night of 30,000 slots took 22 against 31, and the first 0.04 at 100,000 took 63 against 69.
The changes were not timed apart. **A night of 500,000 slots was not run, and is probably little cheaper than it was.**

## What did not help

| Tried | Result |
|---|---|
| Four orders on each link, in case one mirror is full | Links ended 0.02 sooner, the night no sooner, and small tasks waited 34 s in place of 27. With eight, second copies tripled and the night took 1.39 against 1.32. |
| More value for more compute in each byte | 99% was done 0.013 sooner, and the last job no sooner. |
| First copies count 2.5 times more; a capped origin before a small lender; a toll 4 and 8 times as high | No change |
| `Near` of 30 or 100 | Twice-fetched files fell only from 0.048 to 0.042. |
| A job waits some jobs' time for a thin way out before its inputs are copied | Under 0.01 of link time |
| Lighter jobs first, without holding any back | Stalls stayed at 22%. A third of the bytes are read by small tasks and interrupted jobs, which keep their turn. |
| Holding those back too | 90% was done 0.01 sooner, and small tasks waited 33 s in place of 28. |
| A jam judged by jobs' average waits | A night that only a cache bounds took 110 s in place of 100. It goes by the last report. |
| The new rules for links on every night | `night` 1.31 to 1.38. All but the hurry of first copies and the rule for slow links now apply only as far as links are the limit. |

## The third night

The guess was that copying columns by day would shorten it. But three quarters of its cold bytes are old datasets that one task reads once, and nothing announces those. Its bound lets a scheduler fetch them by day.
A real one needs about 7.4 h of the links for them, against a bound of 6.8 h, and slots that wait for caches a fifth of the time need 8.4 h, which is 1.24.
So **the aim of 1.20 is out of reach at this size**, and copies by column could win at most the remaining quarter. They were not built. [A later entry](full-size.md#the-third-night) checks this argument, and has the night at full size.

A new grid now waits half a day, not a quarter, before it copies ahead. That is most of why single nights move fewer bytes. It saves nothing on an older grid.

## What is left

- Medium tasks take four times their fair share. That ideal has no reading in it, and short tasks read most for their time. Fewer jobs before fair share (`Critical=1.2`) gave 3.6 against 3.7.
- A machine that runs only long jobs shows its speed late, and an election forgets all speeds. A long job that cannot save is then raced only once slots are idle.
- In the one `night` that was traced, five regions ran dry from 0.8 behind full links, while others had half a night of work that few jobs share. Nothing here helps with that.
- Two faults of the model were mended. It told the scheduler only once that a job could move, where pilots repeat it. And it could meet one crash twice after a cut, so that a sound job failed.
