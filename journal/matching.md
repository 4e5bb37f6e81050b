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
