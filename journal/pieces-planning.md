# When to cut a job

## The problem

A job's steps can run anywhere, but each piece costs a start, a binding and a part, and the job then needs a merge.

## The options

Both are in 95d5ca9, chosen by the weight `Eager`.

| | Design |
|---|---|
| **A** | Jobs stay whole. They are cut at the night's end, for idle slots, for a slow machine, and when their files are in several regions. Steps of a partly held job run only in slots that have nothing else. |
| B | Steps run wherever their files are, all night: a partly held job is as good as a ready one (`Eager=1`). |
| C | The same, and each file's steps are a piece of their own (`Eager=2`). |

`tessbench simulate night stampede --divisible 0.7 --seeds 901,902,903,904,905`, at 1,000 slots in virtual time. The median finish over the bound and the worst; link bytes over bytes read; bindings a job.

| Steps' outputs | Design | `night` | Bytes | Bindings | `stampede` | Bytes | Bindings |
|---|---|---|---|---|---|---|---|
| Small | **A** | 1.15 (1.32) | 2.2% | 1.6 | 1.29 (1.30) | 2.8% | 2.6 |
| | B | 1.29 (1.33) | 2.3% | 2.0 | 1.25 (1.30) | 2.7% | 3.2 |
| | C | 1.19 (1.30) | 2.5% | 6.5 | 1.29 (1.40) | 2.8% | 6.4 |
| As large as the job's | **A** | 1.19 (1.67) | 2.4% | 1.6 | 1.80 (2.31) | 3.5% | 1.9 |
| | B | 1.25 (1.65) | 2.5% | 2.1 | 2.01 (2.58) | 3.7% | 3.0 |
| | C | 1.45 (1.76) | 2.7% | 6.5 | 2.16 (2.66) | 3.7% | 6.4 |

The release, which cuts nothing, takes 1.31 and 1.32.

## The choice

A, which already has the useful part of B. With small outputs the finishes differ by little more than the noise: in 100 pairs of tuning runs B changed the finish by -0.003 ± 0.009, for 0.19 more bindings a job.
I had expected B to save link bytes, and it saved none. C gives medium tasks the best turnaround (1.19 of fair share's, against 1.60), for four times the bindings.
So A borrows one thing from it: a light user's short task is cut into thirds of a typical job.

With large outputs every design was slower on `stampede` than not cutting, since parts took the links. The planner now learns a task's part bytes for each core-second, and keeps the
pieces of such jobs in one region. A then takes 1.30 (1.36) on `night` and 1.40 (1.96) on `stampede`. That is a smaller worst case, and still slower on `stampede` than the release: the rest of a trimmed job is not yet kept in its region.

## Details that mattered

- **Cut at the binding, not by trims.** Halving a job by trims needs six round trips to reach 40 slots. The first binding instead takes the waiting work over the free slots, which needs no run time.
- **A floor under pieces from the typical length was wrong at the night's end**, where only long jobs are left: runs with 8 s to go among jobs of 18 s were not trimmed. It is now four times the measured cost of a start.
- Pieces of a streaming job each counted as a reader of the whole file, so files were staged whole. They now count by their part.

## The exact rules in release 0.7

| A job is cut when | How |
|---|---|
| It would end after the other work of the regions that can run it | Into equal pieces that end in time |
| Slots would stand idle | Over all of them at once, also if its task has never run |
| Its files are all held, but by several regions | Each region runs the steps whose files it has |
| A region with idle slots holds some of its files | It runs those steps |
| It is of a short task | Into pieces of about a third of a typical job |
| It is running and would end well after the rest, as on a slow machine, while slots are idle | It gives up steps that it has not started. A job whose last attempt was lost or stopped can be cut only in this way, once it has resumed. |

A piece lasts at least four times what starting one is measured to cost, unless its task has at most 20 jobs, and is at least a 64th of its job.
If steps' outputs are so large that they would take over half of the links, a job's pieces prefer one region.
A merge waits for the region that has the parts for a quarter of a typical job's time.
