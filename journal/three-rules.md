# Three rules in place of the scheduler's many ways in

## The problem

Testers found seventeen ways in which one user's ordinary mistake, such as a mistyped `--time`, kept other users' jobs waiting beside idle slots, or gave one user the grid.
No simulated night showed any, since all their users behave. The window, the caches, the links and the boards each had their own idea of what fits and of whose turn it is.

## The design

| Rule | Where | What it replaced |
|---|---|---|
| One test of fit | `state/fit.go` | Limits that were the most of each resource among all of a shape's pilots, and several copies of the test of whom a pilot serves |
| The window is shared | `state/parts.go`, `spans.go`, `parked.go`, `lively.go` | A floor for each feed, three overfills and an unbounded exception for small tasks |
| Caches and links go by standing | `state/standing.go`, `staging/claims.go` | First come, first served |
| Reserved pilots backfill, and move | `matching/reserve.go` | The first pilot that asked, for good |
| The user comes first | `MayJump` in `state/turn.go`, `matching/priority.go` | A turn of 0 for streams, free scouts, and a lower board for outranked jobs |

These options were thought through and not built:

- **An equal part of the window for each user.** With 4,000 users of one job each, that is seven jobs for the two who have real work, which is bug 6501 again. Parts take from each other instead.
- **A forecast of when a job can start,** from its machines and its user's cap. It cannot see machines that are taken for days, or a spent share. A standing is observed, and has no such cases.
- **No early turns at all once a lead is spent.** Heavy users always have spent theirs, and their long jobs end the night. Such jobs keep their turns up to half of the grid.

## The test

`rules_test.go` drives the scheduler with a cache, a link and five machines, beside thirteen obstacles, singly and in random sets. It checks that no core idles for 15 leases, that each user has a quarter of an equal share in every 20 jobs' time, and the window's bound.
On 0.9.0 it shows 6502, 6509, 7301 to 7305, 7307 and 7310. `shared_test.go` has the bugs that need a factory, a second region or one particular job.

It found two faults in the first version of the rules:

- Leads were counted in the mean length of all jobs. One job of eleven days made that 4,000 s among jobs of 60 s, and a user with a task for each job had 16 cores of 16. They now go by at most four times the length of the jobs that finish.
- A user was charged for reserved machines that others were using, and got nothing.

The next version passed 80 seeds and all the testers' scripts, and then failed 44 of the 1,000 seeds from 910000. These mended 43, with no change to the test:

- Room that stuck jobs gave up in a cache went to other stuck jobs. Jobs that are far back now take none while a claimant waits.
- A reserved pilot is in no offer, so its idle cores gave no job a standing.
- A claimant that fitted no idle slot waited 16 of its lengths, and fair share then starved the others to make up for that. It now waits four.
- Users paid for machines that were reserved hours ahead. They pay only once the room is near.

The rules then held on all the 1,000 seeds from 920000.

## What it costs

On the 20 seeds from 910000, 0.9.0 ends `real-8k` at 1.298 times its bound, and medium tasks take 2.45 times their ideal. The new rules had twelve of those seeds before their last mends, and the other eight after. One wait, before inputs leave a busy machine, then went from five leases back to ten.
Each cell has 0.9.0 and the new rules on the same seeds, with the standard error of their difference. The finish varies too much to tell whether it lost under 0.02.

| | Seeds | Finish | Last 20 | 90% done | Medium |
|---|---|---|---|---|---|
| Before the last four mends | 12 | 1.306, 1.327 (± 0.036) | 1.220, 1.229 (± 0.012) | 1.027, 1.040 (± 0.003) | 2.500, 2.471 (± 0.023) |
| After them | 8 | 1.285, 1.316 (± 0.024) | 1.222, 1.240 (± 0.016) | 1.017, 1.035 (± 0.003) | 2.385, 2.414 (± 0.024) |

The first version ended 90% of a `real-8k` night 0.03 later, with 14% more stalls. We suspected backfill, then the limit on early turns, then due jobs, and switched each off on seed 1. None was the cause, nor was the window's size.
The difference arose in the first hour. An idle grid takes jobs as they are read, and 0.9.0's order happened to give wide jobs half of the cores. The new order gave them an eighth, and machines had to be drained for them later.

| Seed 2, order of reading | Cores of wide jobs at the start | Million slot-seconds stalled by 5,000 s |
|---|---|---|
| 0.9.0 | 4,118 | 10.9 |
| Oldest user first | 1,432 | 12.0 |
| Users in turn | 1,598 | 12.5 |
| **Users in turn, wide jobs first** | 3,398 | 11.0 |

On seed 1 the same four gave 7.5, 9.5, 9.9 and 8.6. Matching nothing until the window is full gave 8.6 there too, and would delay every large submission.

We also built a floor that let a user under half of their share pass the jobs that are tied to a region. No case that we wrote needed it, since the plan then ties that user's jobs to a region too, so it was taken out.

## What remains

- Seed 910465 still fails, and is kept as an expected failure. Five users with streams or many small tasks share twelve cores, and a sixth gets none for 20 jobs' time. Each early turn is paid for, but probably their sum needs a bound, by the cores that turn over. Keeping the few extra turns to scouts did not help.
- On real processes, the job with large inputs of 7309 once started only after 68 s, or 23 leases. Why it took so long was not traced.
- The scheduler was meant to shrink, and grew by about 1,000 lines. `wider`, `tenant`, `mix`, `reread` and the penalty in `early` still choose across users by their own tests. `Explain` still has its own copy of the test of fit.
- The test has one region, and no steps, real GPUs, factories or faults. Neither the virtual-time model nor `simgrid` checks the invariants, and no night has had obstacles added, so the aim that they delay others by under 2% is unmeasured.
- The test of fit leaves out an image's class and the hosts that a job avoids, which `Avoids` adds pilot by pilot. Idle pilots are still sampled (7308), and held slots are not shared by these rules (7210, 5509, 6204).
- Jobs that wait for a busy machine still count toward the typical length, which sets the sweep's pace and the wait after which a job is overdue.
- A user's own waiting task of higher priority makes their other tasks' inputs count for an eighth, even if it cannot start. It also keeps their small tasks from being first in line.
- Pieces of cut jobs, and jobs whose lost attempt is still live, are outside the window's bound.
