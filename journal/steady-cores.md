# Pricing steady cores, and two other causes of bad nights

Figures are finish time over the bound in virtual time, at 1,000 slots: the mean, with the worst in brackets. A change is the mean over pairs of nights, with its standard error.
"0.7" is `night --divisible 0.7`. Trials used seeds 9001 to 9032, and no weight was tuned. Seeds from 9501 were first run afterwards, and decided only what to leave out.
Only seed 72, below, was run on real processes. The commit "schedule: put five changes to the planner behind trial weights" has the code of every option.

## The problem

A job that would go an hour unsaved is **confined** to steady machines, those that are never reclaimed ([801](bugs/801-unsaved-work.md)). The plan still counted it against all of a region's cores.
A region with many cores and few steady ones therefore seemed to have time for it, and its inputs stayed there. Seed 9001 of 0.7 took 2.06: it ended on such jobs, queueing in one region while the rest of the grid idled.

## The price

Each kind of core in a region is a `balance.Market`. A job's group in the plan has a kind, and is shared out in proportion to the cores of that kind. A scarce kind has a premium, which only its jobs pay.
That follows the same curve as the region's demand, is never negative, and takes the queue to end 1.2 typical jobs later than it does (`Tail`), since its last jobs have nowhere else to go.
Confined work also counts toward the region's own demand, so other work makes room for it. P6 is as strict as before: only bytes and the order of jobs change.

The stager makes no copy for a job that will start at home before the copy could land. It judged that by all the home's cores, and so saw no wait at all beside idle reclaimable slots. `WaitAtHome` now uses the job's kind.
Its first form used the work of all jobs that cannot save. That missed jobs which do save, but only every two hours. Counting by kind moved no mean by more than 0.001.

GPUs need one more `Kind`, its case in `Job.Kind`, and its count in `Region.supply`. A job has one kind, so one that needs a steady GPU machine needs a kind of its own. A market does not count its running jobs.

## What each change gains alone

| Seeds 9001 to 9016 | Against | 0.7 | `night` |
|---|---|---|---|
| Before | | 1.258 (2.06) | 1.316 (1.63) |
| **The price** | Before | 1.201 (1.42); -0.057 ± 0.040 | 1.292 (1.54); -0.024 ± 0.011 |
| **Due jobs move** | The price | +0.004 ± 0.004 | -0.002 ± 0.001 |
| **A job counts itself in another region's steady queue** ([2044](bugs/2044-jobs-wait-beside-idle-slots.md)) | Those two | +0.002 ± 0.006 | 0.000 ± 0.003 |
| Confined jobs first | The price | +0.003 ± 0.009 | +0.005 ± 0.009 |
| That, and fewer duplicate copies | The price | +0.007 ± 0.010 | +0.002 ± 0.010 |
| What was kept, in bold | Before | 1.208 (1.45) | 1.290 (1.57) |

[The manual](figures-0.7.md#in-virtual-time) has what was kept on 32 fresh seeds of eight scenarios. It gains 0.012 to 0.030 on each. Small tasks' waits, medium and large tasks' turnaround and the bytes on the links
all stay within about two standard errors of what they were. It gains nothing where the nights are lost for other reasons:

| | Seeds | Before | After | Change |
|---|---|---|---|---|
| `heavy-night` | 56 | 1.98 (2.80) | 1.99 (2.34) | +0.006 ± 0.024 |
| `columns` | 32 | 2.18 (2.75) | 2.17 (2.80) | -0.007 ± 0.046 |
| `skims`, less seed 9525, which neither finishes | 31 | 3.92 (5.57) | 3.97 (5.73) | +0.05 ± 0.07 |
| `small-caches` | 8 | 2.06 (2.23) | 2.00 (2.33) | -0.06 ± 0.06 |
| The same at a quarter of the size | 48 | 1.98 (2.38) | 2.00 (2.24) | +0.011 ± 0.023 |

Seed 9525 of `skims` is slow and not stuck. At the model's limit, ten times the bound, no slot computes or stalls, and its last 21 jobs still commit one by one. That points to their uploads.
Large tasks' median turnaround rose by 0.03 ± 0.01 in `heavy-night` (from 2.49), and by 0.03 ± 0.02 in `skims`. Among some 80 such comparisons that may be chance.

## Due jobs stayed with the first region that was heard from

On real processes, seed 72 of `night --scale 0.1 --regions 4`, with its events removed, took 2.3 to 2.9 in three runs of four. One idle region held seven of each job's eight files, and another fetched all eight, job by job.

The task was small, so its jobs fell **due** as they entered the window. That was at the night's start, when only some pilots had been heard, and a region with no pilot fits no job. A due job was never considered again, and no other link may fetch for it.
The model missed it since all its pilots join at one instant. With `tessbench simulate --first` it shows. A new leader, a factory's first pilots or a cache that reports late can do the same on any grid.

A due job now moves to a region that lacks fewer of its bytes and would need under half the time. It moves only toward fewer bytes, so it cannot swing between two regions whose links change.

| The region that is heard first | None | r0 | r1 | r2 | r3 |
|---|---|---|---|---|---|
| Seed 72, before | 1.34 | 1.30 | **2.87** | 1.69 | 1.47 |
| After all three changes | 1.32 | 1.27 | 1.29 | 1.33 | 1.40 |
| With no saves or outputs, before | 1.39 | 1.66 | **2.28** | 1.51 | 1.41 |
| After | 1.46 | 1.38 | 1.39 | 1.37 | 1.44 |

Alone, it takes the two bold figures to 1.38 and 1.37. With `--first r1` on 64 fresh seeds of that size it gains 0.024 ± 0.014, and the worst goes from 1.96 to 1.84. On 32 of 0.7 at 1,000 slots it gains nothing (+0.007 ± 0.004).
On real processes, with no saves or outputs, two runs with all three changes took 1.33 and 1.34. Release 0.6 had taken 2.59 and 2.87, on a smaller machine.

## What was not kept

- **Confined jobs first, and fewer duplicate copies.** The first put a confined job before fair share once its region's steady queue needed half of the time that was left. The second cut the gain of a further copy where
  another region had begun one. Together they gained 0.027 ± 0.010 on seeds 9017 to 9032 of `night`. On 32 fresh seeds of eight scenarios they gave -0.017 to +0.019, and +0.001 on average. The second was not timed alone.
- **Merging pieces into their jobs' classes.** `PiecesTag` was made for pilots that could not run pieces, but it also gives pieces their own lanes and feeds. Without it 0.7 took 0.009 ± 0.008 longer on 32 seeds and 0.016 ± 0.008 on 32 fresh ones,
  and `stampede` 0.012 ± 0.012 less. That does not show it to be no worse, so the tag stays, on every machine; the flags that said who could run pieces are gone, with no change to the table of nights. Why the split might help was not traced.

## Wrong guesses

- That the price would end bugs 801 and 1225. Those are about which jobs are confined and for how long, and the price only serves the ones that are. Both still show.
- That the price had made `heavy-night` less fair. Its worst user's turnaround rose on 20 of the first 24 seeds, by 12% ± 6%. On the next 32 it rose on 15, by 0% ± 5%. That figure is set by a task or two of moments that wait minutes.
- That the table of single nights showed more refetching under `faults` (1.07 to 1.23). Over 48 seeds the change is -0.01 ± 0.01.

## The exact rules in release 0.7

What counts is the longest that a job would go unsaved: its whole run, its longest step, or its `--save-every`. Its length is the forecast, and at least its
`--estimate` or `--time`, or else the longest that one of its task has run so far, until most of the task's started jobs have finished. A job whose last attempt went on with no saves kept counts as one that cannot save.
One that was interrupted takes at least as long as it ran. If it has lost an hour in all, it is in the first row.

| It would go unsaved for | It gets |
|---|---|
| An hour, or 60 leases if that is less | Only machines that are never reclaimed, counting those that a factory could start, and its inputs go where they will be free. If none fits it, or it has `--site`, the next row holds. A factory's machines stop counting once the job has waited as long as it would run, and at least 60 leases. A job that has failed on all the steady ones takes a reclaimable one. A new leader waits a lease before it finds that none fits. |
| Over five leases, or nothing says how long | An idle machine that is never reclaimed first, in a region that has its inputs or may be the first to get them. |

A job in the second row that cannot save at all may also wait for such a machine, if it is expected to lose less that way. For that the scheduler measures how long each site's reclaimable machines last,
and assumes ten hours until it knows. Near the queue's end a reclaim of any job would hold up its whole task, so the risk counts for more.
