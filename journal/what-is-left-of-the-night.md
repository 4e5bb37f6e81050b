# What is left of the night

Figures are those of `real-8k` in the model unless they say otherwise, and give times over the bound. Changes are paired, with their standard errors.
[peril-trials.patch](peril-trials.patch) has the tracer and the first switches, against `650e0751`. [night-ablations.patch](night-ablations.patch) has the tracer, the ablations and a switch for each rule that was kept, against `99760149`.

## The problem

The night took 1.40 to 1.47, the links ended at 1.17, and a few dozen long jobs made the rest. [Tuning switches](last-jobs.md) by the finish had gained nothing. That is the worst of many causes, so mending one hardly moves it, and ten nights resolve only 0.03.

So `tessbench score` now gives the mean end of the last 20 jobs, which ten nights resolve to 0.01. A tracer also sorts every job that ends after 1.2 by its cause, so one run can judge several rules that each have a cause of their own.
We had expected slow machines and lost sites to lead. **Late starts did.** These are seeds 1 to 10, with the jobs in a night and, in brackets, the sum of their time beyond 1.2.

| Cause | Before | After | What the traces showed |
|---|---|---|---|
| It was ready, and waited | 11.3 (0.76) | 2.0 (0.11) | Heavy users' long jobs ranked behind all turns. A wide job stayed reserved on a machine whose other jobs had hours left. |
| Its inputs came late | 3.5 (0.31) | 0.7 (0.03) | Small tasks take nearly half of the links until 0.6, so uncut jobs' bytes last until 0.7. They came in no useful order. |
| It lost all with its site | 3.4 (0.25) | 0.4 (0.02) | It started again at 0.45 to 0.7, on any machine. |
| It lost all in another way | 0.4 (0.07) | 0.3 (0.03) | Two plain bugs, below |
| A slow machine, or slow reads | 3.6 (0.18) | 1.6 (0.07) | A machine that runs only long jobs gives nothing to judge it by. |
| It needed a GPU | 2.5 (0.22) | 2.8 (0.20) | Mostly one night, whose steady GPUs are all busy from 0.6 |
| It has steps | 15.3 (0.14) | 3.6 (0.04) | A long step among the links' last bytes. It varies much, and no rule is aimed at it. |

## What was built

**Peril.** Urgency was capped and then compressed, so that nearly every uncut job needed 0.72 to 0.9 of the time that was left. Those are a third of the cold bytes. Those that are likely to be long lack only about 0.05 of the links' night at any time.
A job's peril is that chance, read from its task's curve. It multiplies the worth of its bytes, first copies and second, and divides its turn. A job in peril also has a machine reserved at once, though only one that will soon have room, and holds out briefly for the best tenth.

**Insurance.** A job that has proved long, and would lose everything with its site, gets a racer at another. [The first try](last-jobs.md#what-failed) had lost 0.085. We did not run that code again, but a racer of the same kind showed the fault:
its rival was reclaimed with an image of 0.72, and the racer went on alone from far behind. The product did that too. Now a racer goes on alone only if no image that is further on can be resumed. Jobs with images are insured only on steady machines.

A night at the full size then showed a cause that 8,000 slots hardly have. Nine of its last ten jobs were unsaved outliers on reclaimable machines, whose racers took only idle slots and gave them up again. Those are now insured too. A model reviewer then found that one task's insurers could take every steady core, so they share the cap of a sixteenth. The figures here are from before that, and none is at the full size.

**Two bugs.** A raced job could be preempted, which left it to its racer and once lost 0.64. And a job that was moved off a slow machine refused others until it gave its image up, and was then forecast as if it had never run.

## What each gains

These are seeds 1 to 10, on which the rules were tuned. The rows add one thing after another.

| | Finish | Last 20 | After 1.2 | Medium | Done again, % |
|---|---|---|---|---|---|
| Before | 1.415 | 1.269 | 42 | 2.54 | 2.4 |
| Peril for first copies and slots, holding out, and the two bugs | 1.376 | 1.238 | 17 | 2.64 | 2.4 |
| With second copies and reservations | 1.334 | 1.222 | 11 | 2.61 | 2.4 |
| With insurance | 1.302 (−0.032 ± 0.021) | 1.223 | 16 | 2.65 | 4.2 |
| As it was landed | 1.302 | 1.214 | 12 | 2.65 | 4.5 |

Then each rule was taken out of the landed build alone. They share one baseline, so its luck is in every row. The two bugs were not measured by themselves.

| Without | Finish | Last 20 | Jobs late by its own cause |
|---|---|---|---|
| Peril on the links | +0.059 ± 0.046 | +0.022 ± 0.019 | 4.0 for 0.7 |
| Peril in the turns | +0.056 ± 0.037 | +0.016 ± 0.007 | 4.4 for 2.0 |
| Insurance | +0.047 ± 0.021 | +0.017 ± 0.004 | 1.5 for 0.4 |
| The rules for reservations | +0.027 ± 0.025 | +0.017 ± 0.007 | 1.3 for 0.1 |
| Holding out for the best machines | +0.019 ± 0.033 | +0.006 ± 0.005 | |

**Seeds 11 to 20 had not been looked at,** and a near-final build took them from 1.39 to 1.25 (−0.14 ± 0.04), and their last 20 jobs by −0.065 ± 0.020. That was luck in part: almost the same build took 1.38 on the tuning seeds, and the next one 1.32 on these.
Over all twenty, that next build took the finish from **1.40 to 1.31** (−0.09 ± 0.03), and the last 20 from 1.261 to 1.213 (−0.047 ± 0.010). Its worst night took 1.52. **The aims of 1.2, and of no night over 1.35, are missed.**

It costs 2% more computing, and medium tasks wait 0.11 ± 0.02 longer, which is 4%. The planner grew by 220 lines, where it was meant to shrink.
On seeds 101 to 112 of the rows with 1,000 slots, no finish moved by twice its error. `long-jobs` had −0.14 ± 0.08, `real` −0.03 ± 0.02 and `third-night` +0.01 ± 0.02. Medium rose by 0.07 and 0.11 on the first two.

**On real nodes,** in `simgrid`, a job of nine minutes whose site goes down after eight ends after 14 minutes in place of 18. The gain of peril is shown only in the model, and by tests of the planner alone. The rows that one machine can replay are too small to have it.

## What failed

| Tried | Result |
|---|---|
| All uncut jobs' bytes count 30 or 1,000 times | More jobs were late for their inputs, and not fewer: 11 a night against 4, on four seeds. The factor was scaled to favour short jobs, and reordered nothing that mattered. |
| All uncut jobs before all turns, and feared from the start | It ends the waits, but medium rose by 0.21 at 4,000 slots. |
| Late regions never put off a job in peril | `night` +0.04, and nothing gained here |
| Peril on the links whatever the limit | `stampede-steps` +0.02 for first copies and +0.03 for second. So it counts only while links are the limit. |
| Racing every late job afresh on the best machine anywhere | +0.006 ± 0.035, for 1.2% more computing. Learned speeds are off by 0.10 to 0.13 in mid-night, so the best is seldom much better. |
| Insurers that fetch their inputs into another region, and accept average machines | +0.06, and the links ended 0.024 later. Slots are nearly free for these jobs, but bytes are not. |
| Insuring every job that has run for 0.3 of the time that is left | No better, for 1% more computing |
| No preemption of late jobs for wide ones | It starves a wide job on a small grid, which a test showed. |

Going back to an image when its site returns was not built. Sites stay down for 0.25 to 0.6, so the new attempt is nearly always ahead by then, and an insurer is ahead sooner.

## The account

Each row takes one thing out of the same ten nights, with the new planner and the old bound. The hundredth-last job ends with the links.

| Without | Finish | Last 20 | Hundredth last |
|---|---|---|---|
| Nothing | 1.302 | 1.214 | 1.168 |
| Steady sites that go down | −0.019 ± 0.024 | −0.013 ± 0.008 | −0.002 ± 0.002 |
| Differences of speed | −0.014 ± 0.036 | +0.008 ± 0.008 | 0.000 ± 0.002 |
| Classes of machine for images | 0.000 ± 0.024 | +0.001 ± 0.009 | +0.004 ± 0.002 |
| The origin's outage | −0.017 ± 0.030 | **−0.038 ± 0.009** | **−0.078 ± 0.005** |
| Unknown lengths | **−0.079 ± 0.022** | **−0.037 ± 0.011** | −0.002 ± 0.004 |
| All five (one commit earlier) | **1.121** | 1.086 | 1.058 |

| From | To | What it is | Could a planner have it? |
|---|---|---|---|
| 1.00 | 1.06 | Blocks and second copies, on links that are full all night. The heavy night's offline optimum is about 1.05. | Hardly |
| 1.06 | 1.09 | The links' part of the other four, taken together | Perhaps a little |
| 1.09 | 1.17 | One of two origins is down for three hours, and the other cannot fill the links. The bound does not count that. | No |
| 1.17 | 1.22 | The last long steps, and long jobs that were known and unlucky | With finer steps, or more insurance |
| 1.22 | 1.30 | Nobody knows which jobs are long. | In part |

Lost sites, slow machines and images' classes now cost nothing that ten nights can resolve. **A planner that knew every job's length would take 1.22,** so the aim of 1.2 is out of reach of this design on this scenario.
Without that knowledge we guess at 1.25 to 1.27. The way there is in the traces of the worst nights:

- A task's first few jobs take seconds and later ones hours, so its peril is near nothing until 0.55. More scouts would show that sooner.
- A long task's inputs lie only in one small or slow region.
- A job fills a sick machine by itself, at a cloud, where images are not insured.
- GPUs are too few for a task that comes late and cannot save.

The model differs from the dispatcher in small ways when a raced job with an image ends. Its racers never save, and one that resumed an image goes on alone. We did not measure what that is worth.

## On fresh seeds

These are the release's planner (`002624bb`), with the fixes of 5781, 5782 and 5762, on seeds that nothing was tuned on. "Before" is `1b25eaf3`.

| Row | Seeds | Before | After | Worst, before and after |
|---|---|---|---|---|
| `real-8k` | 20 from 900001 | 1.47 | **1.35** | 1.74, 1.66 |
| `real` | 12 from 900001 | 1.46 | 1.43 | 1.89, **2.41** |
| `long-jobs` | the same | 1.30 | 1.23 | 1.48, 1.38 |
| `third-night` | the same | 1.39 | 1.41 | 1.56, 1.62 |

No other row moved by more than 0.01. These seeds had been unlucky for the old planner, which took 1.46 and 1.40 on two other sets of twenty, so the gain is probably nearer 0.09 than 0.12. The cap of 5782 changed `real-8k` by +0.002 ± 0.002.

[At the full size](where-the-time-goes.md#the-full-size-with-peril-and-insurance), two fresh nights took 1.43.

**One night got much worse (5600).** In `tessbench simulate real-night --seeds 900005 --table`, two six-hour jobs with images run on a machine of a third of the usual speed until 2.41. With `f84c8545` they also sat on slow machines, and ended at 1.70.
From reading the code, a job that has an image may move only within its class, and is never counted as stranded, so nothing starts it afresh if its class has no better machine. That was not confirmed or mended.

Insurance had four faults within an hour of landing (5760, 5761, 5781 and 5782), and peril one that [stopped the leader](bugs/5762-matcher-never-returns.md). The model and the planner's own tests had shown none of them: a second reader and the recorded check on real processes did.

## Did the planner get worse before this? (5341)

No, or not by 0.04. On seeds 1 to 20, `67c4bacf` took 1.394 and `f84c8545` 1.402 (+0.008 ± 0.014). Their last 20 jobs differ by +0.004 ± 0.007. Only medium tasks had changed, by +0.05 ± 0.01. Nothing was undone.
