# Displacing jobs that save

Figures are from virtual time unless they say "real", and finish times are over the bound. Seeds 1 to 40 were used for tuning. One run
differs from the next by about 0.05 after any change at all, so a mean of four to six seeds shows only large effects.

## The problem

I counted every idle slot-second by its cause, as a share of the night's work. Means of seeds 1 to 4, before any change:

| | Finish | Queue empty at | Idle after that | Region had no ready job | Drains | Kept for a steady machine | Fragments | Redone |
|---|---|---|---|---|---|---|---|---|
| `night` | 1.21 | 1.00 | 17% | 1.6% | 0.7% | 0 | 0.2% | 0.5% |
| `reclaim-wave` | 1.25 | 1.05 | 17% | 3.4% | 0.9% | 2.3% | 0.4% | 0.1% |
| `stampede` | 1.46 | 1.19 | 24% | 21% | 0.8% | 0 | 0.3% | 0.3% |

So packing cost little, and the tail nearly all. The last jobs were mostly ordinary ones, expected to take 15 to 25 s, that started as the
queue ran out and took half as long again. Longest-first needs short jobs to end on, and fair share and locality leave a region few of those.
Drains cost little time, but they were why a free slot waited 3 to 8 s at p99.

## The options

A free slot's wait at p99, and the finish. Means of seeds 1 to 6 at 6b0ebd5. The second workload came from a script written for this, with 4- to 16-core
pilots, 30% wide jobs, 25 equal users and run times that vary up to 0.5 in the logarithm within a task.

| | `night`: wait | Finish | Wide workload: wait | Finish |
|---|---|---|---|---|
| Drain a pilot for a wide job | 3.2 s | 1.25 | 8.8 s | 1.29 |
| Drain, and backfill with jobs that should end first (73cedd3) | 1.8 s | 1.23 | 5.7 s | 1.34 |
| **Displace jobs that save** (c2d8abf) | 0.08 s | 1.23 | under 0.1 s | 1.28 |

Backfill fails because a drain is mostly shorter than any waiting job. The finish times here are within the noise; the larger comparison is below.

The same scheduler with displacing off and on, at a519723. Means of seeds 1 to 16, and of 8 for the two workloads from my script. The last has
one- to four-slot pilots, 35% jobs that cannot save, and poor estimates.

| | Finish, off | On | Free slot's wait at p99, off | On | Displacements |
|---|---|---|---|---|---|
| `night` | 1.195 | 1.169 | 2.7 s | 0.11 s | 1,560 |
| `reclaim-wave` | 1.171 | 1.142 | 5.7 s | 1.9 s | 1,480 |
| `stampede` | 1.292 | 1.255 | 2.2 s | 1.8 s | 1,290 |
| Wide workload | 1.295 | 1.275 | 6.3 s | 0.04 s | 1,440 |
| Narrow workload | 1.189 | 1.138 | 4.1 s | 0.47 s | 1,260 |

These waits were sampled every 0.12 s. What remains of them is jobs that cannot save, beside idle machines that can be reclaimed.

Displacing also makes the short jobs that the tail lacked. Near the end a long waiting job takes the slot of one that is nearly done, and the
remainders run last. What is compared is a job's time left at worst, two deviations up, with each task's own measured spread:
a job that has overrun is then not taken for one that is about to end, which my first version did.

The new job is bound in the same turn, and the pilot holds it until the room is free. That saves a round trip, and no other job can take the room.
The request to leave is not logged. If the leader dies between the two, the new job waits on the pilot as it would have in a drain.

## What was tuned

1,800 simulations in 900 pairs moved 29 weights at once. Effects on the finish, with a standard error of 0.003:

| Change | `night`, `reclaim-wave`, `wrong-estimates` | `stampede` | |
|---|---|---|---|
| Move running jobs to an idle region that holds their inputs | -0.002 | -0.012 | Kept |
| Displace a job up to four times, not two | -0.003 | -0.006 | Kept |
| Displaced jobs wait by their length, not first in line | -0.007 | -0.002 | Kept |
| Count a region's own running jobs in its level (66c0144) | 0 | +0.010 | Dropped |
| Displace only jobs with much slack (66c0144) | +0.008 | +0.003 | Dropped |
| Spare jobs whose task's length is not known yet (66c0144) | -0.002 | -0.002 | Dropped |
| Let a user lag further before going first | -0.007 | +0.001 | Dropped: equal users ended 12% apart |

Starting to displace sooner made no difference at 1,000 slots, where regions end unevenly. At 3,000 it gave 1.12 against 1.15, for 3.6 times
the restarts. The setting kept lies between, since a restart counts as stalled time.

## What did not help

None of these was committed.

| Idea | Result |
|---|---|
| Price the queue for a region's steady machines, so that the data of jobs that cannot save is copied to where those are to spare | -0.004 over 68 pairs of runs, which is noise. It did mend the seed that prompted it, from 1.38 to 1.17. |
| Whenever a job waits beside idle slots that it may not use, displace one that may | No change in the finish or the wait over 48 pairs. |

Dropping the first was probably a mistake. Afterwards, `stampede` 301 at full size ended at 1.60 for just that reason: over 16,000 jobs that could not save were
ready in one region, went onto its reclaimable machines as the queue ran out, and those that were lost began again. A mean over small nights hides a rare, large loss.
The idea was to keep each region's steady cores and the work that waits for them, add half of that queue's time to such a job's urgency, and let a copy gain the
difference between two regions' queues. It has not been tried at full size.

## What real processes showed

At bbca058 a real `night` of 1,000 slots took 1.19, against 1.11 in virtual time. In its last 25 s there were 3,400 starts, which took 0.6 to 0.8 s
each instead of 0.09 s. That was 1.5% of all slot time, counted as stalled. The model gives a restart a fixed cost, so it could not show this.
Displacements are now paced to one for each core in a typical job's time (45b1212), which cost nothing in virtual time. In five later nights all restarts
together stalled 0.2% of the time.

The free slot's wait did not fall to its aim there, for reasons that the model lacks. With over a tenth of all bindings made as pilots come up, their start sets the p99.
In `stampede` I expected jobs that cannot save to be the cause. In two runs they were bound as promptly as the rest while the new region filled; the wait was hundreds of
short delays added up, the longest for jobs that read parts of files, which the checker calls warm before their files are whole.

## Wrong guesses

- **Exact run times were the main thing missing**, or racing was. Racing helps only a job that cannot save and is lost late. That does end some
  nights, but a twin can start only once slots are idle, which is a few seconds before the loss. It was not built.
- **Search for room after the free slots are served.** The gap had then just gone to a job that had not saved yet, so that pilot could never make room.
  The pilot that is asking is now tried first.
- **Ranking critical jobs by length alone is harmless, since few are critical.** In a queue that stays short all of them are, and a light user's
  shorter jobs waited behind a heavy user's. A test of something else showed it. Light users now go first there too (1c55178).
- **Four seeds tell two settings apart.** My first four gave 1.16 against 1.21, and the next four did not.

## After an election

Fair share is recalled from the queue's daily accounts, and a task's run time from its committed jobs' total. Both were already logged, so no
format changed. A decayed sum in the log would be exact, but every replica would have to compute `exp` to the same bit.

## The exact rules in release 0.7

A job with `--checkpoint` that has saved once may be asked to save again and give up its slot. It has a lease to do so. The attempt shows as
stopped, costs no try, and the job resumes from that save. Its successor is bound at once, and the pilot starts it when the room is free.

| A job gives way to | When |
|---|---|
| A wider job | Its pilot is reserved for that. Jobs in steps end with their present step instead, and the rest waits as a piece. |
| A longer job | That may need more than the time that the queue will take. Nearly finished jobs step aside, and their short remainders end the night. Jobs in steps end with their present step. Light and lagging users give way only to their own jobs. |

A job gives way at most four times. Small tasks never do, nor jobs that stream what their region lacks, nor ones that have waited for their inputs for a tenth of their own time so far, and of a typical job's.

A job that is held up by its own machine or link is moved or raced.
