# Matching without scans

## The problem

A free pilot must get the best job among 400,000 of 4,000 users and 500 shapes, 10,000 times a second, and "best" depends on what its
region holds and on shares that change with every binding.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| A heap of users for each class and region | Every binding moves its user in all of that user's heaps, and a request visits every class that fits. |
| A tournament tree over users, with the least need in each node | No allocation, but users whose jobs fit nothing have the lowest shares and are spread over all subtrees, so the search visits them all. |
| **A treap of users in share order, with the least need in each node** (70f8e79) | Those users gather at the left, and are skipped by subtree. |

Disk and time differ with each job's inputs. Making them part of the class would split a task into many; rounding them up would make jobs
that fit a pilot wait for ever. They are checked job by job, under a per-lane minimum that a failed search tightens.

A user's place is moved only when their share has changed by 1/256, and only on a board that is about to be searched.
`go test -bench Match ./internal/control/schedule` took 21 µs to end one job and bind the next under `warm-first`, on a busy machine.

## The window

Jobs outside the window cost a span of numbers per task. A class that fits no pilot is never read, so 400,000 parked jobs cost nothing.

## Wrong guesses

- **A periodic pass over the window is cheap.** The review of jobs that cannot save placed the whole window again in one call. At 250,000 pilots
  that held the leader for 3 s. Every pass is now a cursor with a budget per call (93e011e).
- **A pilot that drains for a wide job may hide it from the others.** Another pilot often had room first. And a wide job alone on its board
  never caused a drain, since the rule looked only at boards where something narrower fitted (bbc222c).
- **A silent relay means a silent region.** A pilot killed with its relay kept its jobs for five leases, though the region was heard through
  the other relay (2405c8d).

## Leases and verdicts

Warmth is not copied to followers. A new leader asks the caches for snapshots and binds nothing for up to a second, which needs no
second path for the same data.

A leader that has been deposed without knowing it must not tell a pilot to drop an attempt that its successor bound. So an attempt
that it has never heard of is called stale only after an empty operation has gone through the log.

## The exact rules in release 0.7

### Policies

`settings.policy` in `grid.yaml` chooses one. Changing it restarts the dispatcher, and no job is disturbed.

| Policy | Binds | Stages |
|---|---|---|
| `planned` (default) | Only ready jobs | By value |
| `warm-first` | The warmest job that fits, else any | Nothing: jobs fetch what they lack |
| `blind` | Any job that fits | Nothing |

The last two exist for comparison. They neither cut jobs nor preempt them.

### Which job a slot gets

| | Jobs | Order |
|---|---|---|
| 1 | Merges, interrupted jobs and small tasks | Fair share |
| 2 | Jobs that cannot be cut and may need over 0.65 of the time that the queue will take; then four jobs of each task whose run time is unknown; then short tasks | Longest first |
| 3 | Jobs that would be dear to run in any other region, and jobs that have begun | Fair share. Within a user, dearest to move and shorter tasks first. |
| 4 | Jobs that could run elsewhere, or whose inputs are cheap to copy | The same |
| 5 | Jobs that the plan would rather run elsewhere | Dearest to move first |
| 6 | Steps of jobs whose inputs are only partly here | Most complete first |

Rows 2 to 5 reorder only the work of the users who have most. A user goes first in spite of them who asks for under a third of the average,
lags behind their share, or is owed time and runs under half of an equal share. A pilot whose network is full gets work after the others.

- **Fair share** is core-seconds used, with a half-life of `settings.half_life`, over the user's weight. A listed group's weight is divided among its
  users that have work; any other user weighs 1. Estimates do not enter into it. A slot stays with its user while their share is within 5% of the next one's, since the pilot has their sandbox and software.
- **A priority** orders one user's tasks. While the user has a waiting job of a higher one, a job goes no earlier than row 4, and its inputs count an eighth on the links. Interrupted jobs and the merges of pieces keep their place. A lower job still takes a slot that no higher one is ready for.
- **A small task** has at most 20 jobs, and at most four typical jobs' work (more on a grid of over 1,000 cores). Each user may have a hundredth of the grid that way.
- **A short task** would take the whole grid under 2.2% of a typical job's time. Each user may have a fiftieth of the grid that way.
- **Run times are learned.** A task's finished jobs say how long the rest take, and how much they vary. Before that, a forecast from the
  `--estimate` (or `--time`), the inputs' size and the cores is used; it is fitted to all finished tasks.
- **A job that needs a rare machine,** with a GPU or a tag that few have, counts the whole queue for those machines as time that it needs. So it goes in row 2 once that queue is long.
- **Jobs that read or write much** are mixed with those that compute.
- **A wide job** gets room as it appears, if its user's turn has come. A pilot is reserved for it once narrower jobs have overtaken its kind
  in that region for 0.4 of a typical job's time, or at once if its task is small or its user lags.
- **An interrupted job** is offered to its checkpoint's region alone for a sixtieth of a lease, and then wherever it is ready.
- **A job that failed** goes to another host (after three failures at a site, to another site) if one fits it where it is ready. Failing that, it prefers one where it only ran out of memory or disk, or of the time that it first had.
  Where it only got no software or could not reach its progress, it waits for another host for ten leases for each such time. Before an attempt that would give that progress up, it waits as after a failure.
  If its last try runs out of time with no new step finished, and its program has failed on another machine, it keeps that try and moves, once for each step. A fault that the pilot cannot explain costs the job no try until it has met five with no save between.
  A pilot is blamed only if its disk is full or failing, several users' jobs meet faults on it, or a job that failed on it succeeds elsewhere. Blamed three times in a row, it is rested, for a quarter of a lease and then twice as long each time, up to 16 leases.

### The window

The scheduler looks at 30,000 waiting jobs, or four for each core, up to a million, and at fewer if they average over twelve inputs. It fills that window evenly from each user's classes of jobs, and
even a full one takes eight jobs of each, and its small tasks up to 100,000 inputs. Of a user's other tasks, the one with least in the window is read next. One with under eight jobs there may overfill it by a quarter, and one whose jobs must soon start by an eighth. Jobs that fit no pilot stay outside it. A sweep goes round the window, the files and the running jobs at up to
20,000 a second, 256 at a time. A request searches a tree of users that skips those whose jobs are too large.

What waits is the log's waiting steps, less those whose bindings are on their way there. The leader also goes round the open tasks, and reads again any that waits in the log and
is unknown to the scheduler. If the dispatcher panics it starts again from the log, and `tess grid --check` fails. Either is a bug, which the leader logs as an error and
counts in `tess_dispatch_stranded_total` or `tess_dispatch_panics_total`. A panic in any other of its loops ends the process, and one that outlasts its leadership by 30 s starts it again.
