# The last jobs, and what a cut is worth

Figures are simulated unless they say otherwise, and give times over the bound. "Medium" is the median medium task's time over fair share's.
Switches were drawn in [opposite pairs](planner-trials.md#the-method), so each figure is that switch's own effect. [last-jobs.patch](last-jobs.patch) has them and the tracer, against `67c4bacf`.
Tuning used seeds 0 to 47. "Tiny" is `--divisible 0.7 --scale 0.12 --length 0.5 --data 0.5`, the size that one machine replays.

## Why small stampedes ended later (5300)

They were cut into four to six times as many pieces as under 0.8.0, and we took that for the cause, and [inflated forecasts](bugs/5306-seconds-forecast-as-hours.md) for the cause of that. **Both guesses were wrong.**
The model showed the same loss, with and without the mended forecasts, and a night there takes a second. So we bisected it, on 32 seeds of the tiny stampede.

| Planner | Finish | Bindings a job |
|---|---|---|
| 0.8.0 | 1.39 | 2.8 |
| Just before [turns](turns.md) | 1.44 | 3.1 |
| With turns | 1.54 | 3.9 |
| With turns switched off by their weights | 1.52 | 3.0 |
| With the mended forecasts, where this work began | 1.56 | 3.9 |

Turns brought the pieces, but not the lateness. That came with a side effect of the same commit. A task of up to 20 jobs was first in line once what was *left* of it was small, where before *all* of it had to be.
Such jobs fetch their inputs whatever those are worth, and on a small grid most tasks have under 20 jobs. Restoring the old condition gained 0.08, and having no such class at all 0.15.
Withholding only the right to fall due gained nothing, so it is probably their streaming that costs.

At 1,000 slots the old condition gained no time, and cost `stampede` 0.11 in medium. So the limit now grows with the grid: four typical jobs, or one for every 50 cores.

## Each change alone

"Even" is `night`, `reclaim-wave` and `stampede` with steps, "real" is `real-night` and `heavy-night` at 1,000 slots, and "4k" is `real-night` at 4,000.
Standard errors of the finish are 0.008, 0.010 and 0.027. A dash was not measured.

| Kept | Even | Real | 4k | Other |
|---|---|---|---|---|
| A job is cut for its turn only if it would outlast its task's running jobs | +0.002 | −0.029 | – | Bindings a job −0.26, medium +0.03. The finishes are of a first form, by expected ends. |
| No piece for a turn is shorter than a part of the task's age | – | – | – | At a tenth, bindings −0.19 and medium +0.03. It is a twentieth. |
| Small tasks' pieces too last four times their start | – | – | – | Nothing measurable. It deletes an exception. |
| A run that alone holds up a task whose turn is near gives up steps | – | – | −0.027 | **Medium −0.13 ± 0.03 at 4k,** and −0.01 at 1,000 slots. Bindings +0.2. |
| Links count toward a task's size only as far as they are the limit | −0.024 without them | +0.033 without them | – | The rule takes the better of each. Tried by itself on three other rows, it gave +0.016 ± 0.011. |
| Jobs that have proved long keep their early turn, whatever their user holds | −0.009 | – | – | Dropping that guard for all gave −0.017 and +0.023. |
| A job refuses only a slow machine, and not one that is merely below the best quarter | −0.021 | −0.016 | −0.022 | Medium +0.02. Long jobs had waited beside idle machines of the same speed. |
| A job leaves for a busy region's faster machines only from a slow one | – | – | – | −0.017 ± 0.011 on three rows. Moves to idle machines alone gave +0.013, +0.003 and −0.032. |
| Pieces too take the fastest idle machine | +0.003 | +0.011 | −0.037 | It deletes an exception. |
| Long jobs' second copies are hurried also while links have room | −0.012 | – | – | The same. Long jobs had been put off all night for a copy that came last. |

| Deleted | Even | Real | Other |
|---|---|---|---|
| First copies count more for early turns (`Haste`) | −0.020 | −0.005 | Medium no worse. The worst-served user waits about 8% longer. |
| Late regions are slower to put off tasks in turn (`Claim`) | −0.013 | −0.011 | The same, by up to 10% |
| A task remembers which of its cut jobs were long | – | −0.001 | |

Few of these are beyond twice their error, and they were picked from about 40. Only the sum on fresh seeds, below, is evidence.

## The sum

These are seeds 3001 to 3012, run once, against `693860c8`. Changes are paired, with their standard errors.

| Row | Finish now | Change | Medium now | Change |
|---|---|---|---|---|
| `real` | 1.44 | −0.05 ± 0.05 | 2.98 | −0.03 ± 0.04 |
| `heavy` | 1.30 | −0.01 ± 0.01 | 3.00 | +0.07 ± 0.06 |
| `third-night` | 1.35 | −0.04 ± 0.02 | 2.86 | 0.00 ± 0.06 |
| `long-jobs` | 1.28 | −0.04 ± 0.07 | 1.18 | 0.00 ± 0.01 |
| `stampede-steps` | 1.20 | −0.07 ± 0.02 | 1.41 | 0.00 ± 0.02 |
| `reclaim-wave` | 1.28 | −0.04 ± 0.02 | 1.08 | +0.02 ± 0.02 |
| `night` | 1.22 | −0.03 ± 0.01 | 1.08 | +0.01 ± 0.01 |
| `night-steps` | 1.13 | 0.00 ± 0.01 | 1.00 | **+0.03 ± 0.01** |
| `columns` | 1.07 | −0.01 ± 0.01 | 1.06 | **+0.05 ± 0.01** |
| `skims` | 1.10 | −0.01 ± 0.01 | 1.06 | +0.01 ± 0.01 |

They made 10% fewer bindings in all, and the planner took the same time. **The worst-served user waits longer:** 13 times their ideal in place of 9 on `columns`, and about 10 to 15% more on most other rows.

**`real-8k` did not move.** On seeds 3001 to 3022 it took 1.41 (+0.01 ± 0.03), from 1.24 to 1.57, and medium stayed at 2.49. Its worst-served user waits 20% longer.
So the gains that single switches showed at 4k were noise, or cancelled. The aims of 1.2, of 2.0, and of 1.12 and 1.18 for the stampede and the wave, are all missed. These changes leave the planner one line shorter.

The tiny stampede gained 0.11 ± 0.02 of the 0.17 that it had lost since 0.8.0, and the tiny night 0.05 ± 0.01 of 0.07. Those are tuning seeds. They still make 1.3 to 1.4 times 0.8.0's bindings.
Cutting for turns is what keeps small tasks at 2.4 times their ideal there, where 0.8.0 has 3.1, and starts take under 2% of the slots' time. It does cost processor time on a machine that replays.

On real processes, the tiny stampede of seed 1 was replayed once before and once after. It took 1.86 and 1.70, with 2,774 and 2,578 pieces, and broke no promise.
The machine was crowded both times, and the second build also had changes to links and caches. So that agrees with the model, and proves nothing. No other gain was confirmed on real processes.

## What failed

| Tried | Result |
|---|---|
| **Insurance:** a job that cannot leave its site, and has run for 0.4 of the time that is left, gets a racer on a steady machine at another site | **+0.085 ± 0.022** at 4k, and 1.8% more of the computing lost. We did not trace why. A raced job cannot be moved, and if its first attempt is reclaimed, the racer goes on alone from far behind. |
| The same only for jobs on steady machines; and waiting for a lost class as long as the image is worth | Both are in the patch, and were not measured. |
| Fearing all uncut jobs from the night's start, while links are the limit | −0.055 ± 0.027 at 4k and −0.048 ± 0.017 at 1,000 slots, but −0.002 ± 0.012 when tried again alone. Medium +0.10 each time. Jobs of 20 s then got their inputs before jobs of 1,500 s. |
| The same, only once their inputs are at hand; or only up to 22 times their length | +0.004 ± 0.019, and +0.03. Medium +0.12 and +0.20. |
| Uncut jobs' first copies count 21 times | −0.038 and then +0.018 at 4k, and +0.008 at 1,000 slots |
| A factor of 2 or 2.5 in `Grid.Fear`, for 1.1 | −0.035 and −0.025 at 4k, but nothing at 1,000 slots. Medium +0.05, and up to 0.2 more bindings a job. It is the best of what was left out. |
| Late regions never put off a job that has no time to spare | **+0.032** on even nights |
| Long jobs before all turns | −0.017, but medium +0.12 |
| Holding out for the fastest twelfth of the machines | +0.007 at 4k |
| No exception for the nearest turns | Medium +0.10 on real nights |

A wider class of machine for images was not built. A program has already chosen its code by the processor's features, and sized its threads by the cores, so a wrong guess there gives a wrong answer.

## What stands in the way

We traced the last jobs of 17 real nights, and the waits of those in six. All but 100 jobs end by 1.14 to 1.21, with the links. The rest have three causes.

- **An origin is down for 0.37 of the bound, in every night.** Uncut jobs have a third of the cold bytes, so even with the links to themselves those would take until about 0.4, and nothing tells which of the jobs are long.
  One whose files were not fetched before the outage starts at 0.6 to 0.85, and needs 0.74. Several of the traced nights ended so. The bound does not count that.
- **A site is lost** at 0.4 to 0.7, with jobs that start again. Jobs of over 0.4 that cannot leave their site are 4 to 7% of the work, so that is about what insuring all of them costs.
  A cheaper design would start again elsewhere, keep the image, and go back to it if its site returns in time. That needs two lines of saves for one job, with no race between them.
- **A forecast is wrong by a factor of three,** and the job waits behind others in a full region. The worst case was a heavy user's jobs of two cores, which were ready at 0.23 and started at 0.85.

At the full size, half of the last ten jobs also ran for hours at about 0.65 of the usual speed. Their tasks' jobs all take six hours, so probably no peer had finished to judge the machine by.

A real leader measures a piece's start as 0.03 s where the model has 0.12, since a pilot counts its own setting up as the job's time. So the floor under pieces is lower on real grids than in the model.

Medium tasks still wait for caches and links, [as before](turns.md#what-stands-in-the-way).
