# One turn for each task

Figures are from the model at 1,000 slots unless they say otherwise. "Medium" is the median medium task's time over its time under ideal fair share. L is a typical job's time.

## The problem

People wait for tasks, and the planner ordered jobs. Five rules let some of them go early: an allowance for small tasks, another for short ones, light users, users who lag, and the overtaking of tiers by both.
Medium was 3.7 on the real night. The aim was 2.0, with the night no longer.

We traced each task's last job. Over the ideal, it waited 2.0 for a slot and 1.2 for data, stalled for 0.9 and computed for 1.1 (means, with each part clipped at 8).

## What an order can gain

These changed the world under the first prototype, before pilots kept their inputs. Eight seeds of the real night.

| | Medium | 90% done |
|---|---|---|
| The old rules | 3.72 | 1.17 |
| The first prototype | 3.41 | 1.20 |
| ...with sites' links 20 times as fast | 3.38 | 1.20 |
| ...with caches that serve early turns up to 256 times as fast as others | 3.22 | 1.22 |
| ...with every job's true length as its estimate | 3.06 | 1.19 |
| ...with caches 20 times as fast | **2.08** | 1.00 |
| ...and sites too | 1.71 | 0.95 |

The caches are full all night, and the ideal has no reading in it. So an order mostly moves the wait from one task to another. Weights in the caches gained 0.2 here and on the heavy night, and were not built.

## The designs

| Design | Medium | Verdict |
|---|---|---|
| Run ideal fair share beside the real grid, and serve tasks in the order in which it would end them ([patch](turns-fluid.patch), without its switches' helper) | Heavy night: 3.46 to 3.28 | A heavy user's hundred tasks all end late in the ideal, so they trickle here too. |
| The same, with each user's smallest task first | 2.94; 2.75 if early turns pass full caches | It keeps finished tasks until they are paid for. A task with a false estimate leaves its debt behind a smaller one. |
| Smallest first, whoever owns it | 2.47 | Splitting a task wins, and 90% done goes from 1.10 to 1.21. |
| One lead for each user, added to the turn | Real night, with kept inputs: 3.24 to 2.96 | A user's running jobs put their next ones later, so tasks share and none finishes. |
| **The same lead, but only as a limit** | 7% less than that | Chosen. `state/turn.go` describes it. |

## What each part gains

Parts were switched together in opposite pairs of nights, as in [the earlier trials](planner-trials.md#the-method): five trials of 48 to 80 pairs. Each figure is that part's own effect, in percent.
The standard error is about 1 for medium, 0.5 to 1 for the finish, and 3 to 5 for the worst-served user. The first trial's finishes are unusable, since a few nights hung, one of them under the old rules too.

| Part | Medium | Finish | Other |
|---|---|---|---|
| The lead only limits, and is not in the order | −7 | | 90% done +2.6 |
| In turn up to 24 L, and not 6 | −3.5; −8 on the older scenarios | 0 | |
| Pieces of 0.3 or 0.4 of the turn, and not all of it | −2 to −3 | 0 | Bindings +12 |
| First copies count more for early turns (`Haste` 2 to 4) | 0 to −2 | +0.4 to +1 | Worst user −7 to −23, 90% done +1 to +2. It is 0.5, for the night's sake. |
| Size counts what caches serve | 0 | 0 | 90% done −0.5 to −1.7 |
| Size counts what links carry | 0 to −2 | 0 | 90% done −0.5 to −2.8, worst user +11 to +23 |
| Long jobs wait behind more turns (`Ending` 2, not 0.5) | −1 to −4 | 0 to +0.6 | It is 1. |
| Wide jobs take room only from a turn half as early | −1 to −3 | 0 | |
| Only the earliest turns ignore the plan's wish to run them elsewhere | 0 to +1.5 | 0 | Inbound bytes −0.7 |
| Any job that saves may be preempted, also a light user's | +1 | −0.7 | |
| Past use adds 0.2 L to a turn, not 0.02 | +4 | 0 | It is 0.02, which only breaks ties. |

The window takes more jobs of tasks in turn, since a full one showed only eight of each. A test found that, and its own gain was not measured.

These gained nothing, and are gone: letting early turns pass full caches (once pilots kept inputs); making their jobs due on the links; a value for each byte by turn; trimming their running pieces;
trimming others' for them; a later turn for tasks of long jobs; weighting a turn by the plan's regret; and ending turns as the night ends. Both kinds of trimming raised stalls by 9%, probably since each piece loads its software again.
We expected most from finer pieces. Cut to 0.15 of the turn, the night's 90% came 0.06 later and medium did not move.

## Cheating and starving

`turn_test.go` has a user split a task, feed a stream of small ones, and give estimates 100,000 times too short or 1,000 times too long. Beside nine honest users, such a user started 512 to 529 jobs and two of the others 516 to 522.
With no lead, the same user took 2,999 of 3,190 from one honest user. Somebody who has had far too much still gets up to a twentieth of the grid by turns, where the old allowances gave three hundredths.

Our first credit did not prevent starving. On a scarce machine every user is under an equal share, so all turns halved alike and the largest task stayed last. A little for past use now remains when the credit has removed the rest.
The test of that also passes without the credit in the final rule, so it shows the outcome and not which part gives it.

## The result

Each cell is before and after, on seeds from 5001, which nothing was tuned on: twelve of them, and four at 8,000 slots.

| Row | Finish | Its paired error | Medium | Small | Large | Worst user |
|---|---|---|---|---|---|---|
| `real-8k` | 1.59, 1.61 | 0.23 | **2.91, 2.43** | 1.45, 1.38 | 1.86, 1.76 | 82, 74 |
| `real` | 1.34, 1.36 | 0.02 | 3.65, 3.08 | 1.80, 1.77 | 1.92, 1.80 | 126, 99 |
| `heavy` | 1.28, 1.29 | 0.01 | 3.53, 3.04 | 1.79, 1.72 | 1.89, 1.68 | 95, 81 |
| `night` | 1.25, 1.26 | 0.01 | 1.16, 1.06 | 1.07, 1.08 | 1.43, 1.29 | 5.9, 6.5 |
| `columns` | 1.067, 1.084 | 0.006 | 1.36, 1.05 | 1.35, 1.19 | 1.33, 1.19 | 23, 12 |
| `skims` | 1.23, 1.21 | 0.01 | 1.45, 1.11 | 1.42, 1.21 | 1.45, 1.29 | 13, 10 |
| `stampede-steps` | 1.23, 1.24 | 0.02 | 1.66, 1.42 | 3.33, 2.53 | 1.66, 1.51 | 25, 17 |
| `reclaim-wave` | 1.32, 1.34 | 0.01 | 1.22, 1.11 | 1.07, 1.07 | 1.48, 1.40 | 6.8, 8.3 |

**The aim of 2.0 is missed, and the nights end 0.009 ± 0.005 later.** That cost is in the tail, since 90% is done as early as before, and no switch in the last trial removed it.
A user's burst of tasks went from 2.80 to 2.53 times its ideal at 8,000 slots. `columns` and `skims` make 70% more bindings, and the real night 5% more.
The planner took 85 s a night at 8,000 slots before and after, on two seeds run side by side with a nearly final rule. It has one rule in the place of five, but 130 lines and two weights more.

On real processes, 12 users gave 20 tasks of 21 to 40 three-second jobs to 40 slots, behind another's 300. In one run of each build, the median task took 34 s before and 25 s after, and all ended at 70 s.
That has no inputs, so it confirms the order of slots alone.

## What stands in the way

At 8,000 slots, medium tasks whose data is at hand take 2.0 times their ideal, and those that wait for any take 3.0. On two tuning seeds, the last job of a task with a turn under half an L spent:

| | For data | For a slot or a cache | Stalled | Computing | The ideal, in all |
|---|---|---|---|---|---|
| With its data at hand | 0 | 0.5 to 1.3 L | 0.2 to 0.5 L | 1.5 to 1.7 L | 0.5 to 0.6 L |
| Without | 1.4 to 2.0 L | 1.2 L | 0.2 L | 1.3 to 1.9 L | 0.3 to 0.6 L |

Links are full all night, so a cold task gains only at another's cost. The computing is the larger surprise: such tasks are probably forecast too short, or have one long job, so that their pieces are too long.
Trimming a piece that outlasts its turn gained nothing at 1,000 slots, where no slot is free to take the rest. It was not tried at 8,000, and is the next thing to try.
