# Long jobs first, without knowing which they are

All figures are simulated, and give times over the bound. Changes are paired, with their standard errors. [long-jobs-first.patch](long-jobs-first.patch) has the tracer and the switches, against `052d6e2e`.

## The problem

[Real spreads](real-spreads.md) cost a sixth of the bound, since the planner did not know which jobs were long. We traced the last jobs of five real nights of 8,000 slots, which took 1.50. All but 100 jobs had ended by 1.21.

| What the traces showed | Why |
|---|---|
| Jobs of 0.5 to 0.7, forecast at 0.01, started at 0.7 to 1.2. | The forecast was the mean of finished jobs, and the short ones finish first. |
| A task whose user had said 0.70 was forecast at 0.03. | The same bias had taught the grid that estimates mean nothing. |
| Learned speeds were off by 13%, and true ones differ by about as much. A third of the sick machines were found. | Each sample was a forecast over a measured time, with no bound on its weight. That was also [bug 5092](bugs/5092-sound-machine-taken-for-slow.md). |
| A piece ran five steps in a row beside an idle grid. | A run that overran in its first step was thought to be nearly done. |

## What was built

**A forecast is a distribution.** A task has a median and one of five spreads. Finished jobs, running ones and the pace of steps weigh each pair, and every task that has begun teaches the prior.
A job that cannot be cut is as urgent as the length that it exceeds with about one chance in 200. That is capped at 1.5 times the longest run that the grid has seen, so early in a night the order is by users' turns.

**Speeds come from likelihoods** against those curves, with a bound on what one run can say. By the end of a night without a late election, the error is 7% and nine sick machines in ten are found.

**A stranded job's racer claims the next free slot.** That is what a fork's racer did already, and it replaces displacing a job that saves, which seldom found one with time to spare.
**The caps on races, moves and preemptions are gone.** A run has one racer at a time, and the next waits an eighth of its age. A move must gain more than it costs.

**A long job in a cut-off region keeps its lead.** A new attempt replaces the old, so it gains only if the cut outlasts the whole job. The job is left there until the cut has lasted that long, or the grid runs out of work.

## What it gains

These seeds, from 7001, were not tuned on. "Before" is the parent of `9d77f222`. "After" also has a few small changes to reading, links and origins, and the two staging rules that were then taken out.

| | Seeds | Before | After | Change | Worst, before and after |
|---|---|---|---|---|---|
| `real-night`, 8,000 slots | 10 | 1.56 | 1.39 | −0.17 ± 0.04 | 1.69, 1.57 |
| The same, when 20 jobs were left | 10 | 1.32 | 1.21 | −0.11 ± 0.02 | |
| `real-night`, 1,000 slots | 16 | 1.50 | 1.40 | −0.11 ± 0.03 | 1.86, 1.67 |
| `heavy-night`, 1,000 slots | 8 | 1.30 | 1.30 | 0.00 ± 0.02 | 1.41, 1.37 |
| `night`, and with steps | 8 | 1.26, 1.16 | 1.26, 1.15 | None | |
| `columns`, `skims` | 8 | 1.07, 1.06 | 1.08, 1.08 | +0.01, +0.02 ± 0.01 | |
| `reclaim-wave` | 8 | 1.24 | 1.31 | **+0.07 ± 0.02** | 1.30, 1.39 |
| `stampede` with steps | 8 | 1.24 | 1.30 | **+0.06 ± 0.03** | 1.37, 1.50 |

Without those two staging rules, and with [tasks' turns](turns.md), the last two rows are +0.03 ± 0.01 and +0.04 ± 0.02.
A bisection on `stampede --scale 0.25`, seeds 1 to 24, divides that rest. It took 1.335 at first, 1.36 with this work less the two rules, 1.37 just before turns, and 1.41 with them. Each step has an error of about 0.02.
Switching off the fear of long jobs, their caution about reclaims, or the rules for slow machines each moved it by under 0.01.

That code, at 8,000 slots, took **1.43** on five further real nights (1.27 to 1.62), and **1.24** on five heavy ones (1.15 to 1.45). **The aims of 1.2 and 1.15 are missed,** and so is that of 1.18 for `reclaim-wave`.
`long-jobs` went from 1.23 to 1.11 (−0.12 ± 0.04), on seeds 1 to 4 and with the two staging rules.

Each part taken out alone, on `real-night` at 1,000 slots, over 16 seeds:

| Without | Finish | When 20 jobs were left |
|---|---|---|
| Learned speeds | +0.16 ± 0.07 | 0.00 |
| Running jobs as samples, of lengths and of speeds | +0.08 ± 0.04 | +0.01 |
| Claims on free slots | +0.05 ± 0.03 | 0.00 |
| Urgency beyond 2.5 times the expected length | +0.03 ± 0.03 | +0.013 ± 0.005 |
| Moves to faster machines | +0.03 ± 0.02 | +0.01 |
| Leads in cut-off regions | 0.00 ± 0.01 | 0.00 |

The last rule is kept because lost leads ended two of ten traced nights of 4,000 slots. Its gain is not shown.

**Costs.** Races lose 0.5% of the computing, against 0.4, and up to 0.9 on some seeds. Moves rose from about 300 a night to 1,300. The planner's time is unchanged at 8,000 slots.
A task of one job costs 66 µs of fitting, and one of 40 jobs 0.4 ms. The planner grew by about 500 lines, so the aim of fewer is missed.

## On real nodes

`simgrid` now has a pilot on which programs take ten times as long, in a grid that stays busy. **The first version failed that test, though the model had shown nothing.**
It tried speeds only down to a quarter, so those runs first looked nearly done, and then looked like the long jobs of a mixed task. With speeds down to a twentieth, they end after 9 minutes in place of 30.
No replay was run, so the night's gain is unconfirmed on real processes.

## What failed

| Tried | Result |
|---|---|
| Four times the hurry for urgent jobs' bytes | −0.02 ± 0.03 while tuning, and +0.01 ± 0.02 on fresh seeds. Taken out. |
| Long jobs that are ready nowhere fall due | −0.011 ± 0.008 on `heavy-night`, and about +0.02 on `reclaim-wave` and `stampede`. Taken out. |
| No hurry for second copies of jobs that only may be long | +0.01 ± 0.02 |
| `Critical=0.4` | No gain on the real night. −0.02 ± 0.01 on `reclaim-wave`. |
| Late regions never put off a long job | `reclaim-wave` was 0.01 longer, and its last 20 jobs 0.03 later. Its tail is whole regions that lost their slots, and not single jobs. |
| Telling the planner every machine's true speed | 1.43 against 1.42, on five seeds. So speeds are not carried over an election. |
| A spread of e² as the widest shape | Real tasks of that kind have a tight core and a far second mode, so eight like jobs ruled the shape out. It now has two modes. |
| Counting a running job only once it had outlasted half of the curve | A slip: one job that was cut short made a task of long ones look short. |

Two ideas were not built. **Remembering files' costs** would gain in the generator, which keeps their order, but the real trace names no files, so nothing shows that it holds in life.
**Starting jobs early and parking them** finds the long ones, but those must then run without a break. So it saves little over starting them, and each restart fetches its inputs again.

## What is left

The offline optimum of the heavy night is 1.05, and ignores jobs' lengths. Of the real night's 1.39 at 8,000 slots:

| From | To | What it is |
|---|---|---|
| 1.05 | 1.17 | The links. Slots stand idle from 0.95, and all but 100 jobs end when the last cold bytes have come. |
| 1.17 | 1.21 | Long steps among those last bytes, and long jobs on average machines |
| 1.21 | 1.39 | The last 20 jobs, nearly all of five or six hours |

Told each job's true length, and with one class of machine, five of those nights took **1.20** (1.18 to 1.25) in place of 1.37. One class alone gave 1.48, which is worse by 0.11 ± 0.04, though its fifth-last job ended no later.
So **not knowing lengths still costs about 0.17,** by way of a handful of jobs. Most are of three kinds.

- **The job lost everything late.** Its site went down at 0.4 to 0.55, and it could not save, or its image resumes only there, since the model makes each site a class. It then needs 0.74 more. All five last jobs of one night of 40,000 slots, which took 1.33, were such images.
  A second attempt at another site, started once a job has proved long, would mend that for a few percent of the slots. It needs a racer that may outlive its rival with saves of its own.
- **It was cold, looked short and read much,** so its bytes came at 0.6 to 0.7. Jobs that cannot be cut have about a third of the cold bytes, and take the links in the order of their work for each byte.
- **It waited for a slot though it was urgent,** if it was wide, needed a steady GPU, or belonged to a heavy user. Since tasks have had turns, jobs that only may be long can also start as late as 0.7. Raising the factor of 1.1 in `Grid.Fear` would trade medium tasks' waits for that, and was not tried.

## What the model could not show (5306)

A model tester's recorded check saw the grid's typical length reach hours, where its jobs took seconds. Logging every sample of one such run showed two causes, and the model has neither.

| Sample | Cause | Likely rule |
|---|---|---|
| A piece that ran for 3.4 s said that its job takes 20,000 s. | Its share was 0.0002, since shares go by bytes and its file was tiny. It counted as much as a whole job, and the task's later small pieces were then ignored. | Weigh each sample by its share, so that a task's mean is its time over its work. |
| A run of 0.4 s said that its piece takes at least 1,300 s. | With `--entries`, `shown` takes the present step for one of 10,000 in a file, though a range covers many of them at once. | Extrapolate only from finished steps. |

[Both rules were built](bugs/5306-seconds-forecast-as-hours.md). Inflated lengths were [not why](last-jobs.md) real replays cut four to six times as many pieces.
