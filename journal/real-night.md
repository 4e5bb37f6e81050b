# The real night

## The problem

The heavy night took 1.3 times its bound, and replays agreed with the model. But model reviewers found that both were kind in the same ways. Jobs of a task were nearly equal, most wrote checkpoints, estimates were nearly right,
archives were free to read, and the model told the planner rates that no leader knows. One reviewer also found that `simulate` trusted a folder's `bounds.json` after its links had been edited.

## The scenario

| Option | Outcome |
|---|---|
| Change `heavy-night` | Not built: every earlier figure would lose its meaning. |
| A new scenario with its own draws | Not built: seeds differ by more than most of the effects, so each comparison would need many more of them. |
| **The heavy night of the same seed, with each assumption taken out by draws of its own** | Any one can be measured alone and paired. A test holds that with all six left in, it is the heavy night exactly. |

Both scenarios were frozen before any figure was taken. These numbers had to be chosen:

| Number | Source |
|---|---|
| Spreads within a task, and the lengths of `long-jobs` | [A PanDA trace](../internal/bench/generate/panda/README.md). Under the limit of six hours, a task's longest job is 2.0 times its median one at p50, and 11 times at p90. The trace has 2.3 and 15, and the heavy night 1.6 and 2.1. |
| An image packs to 0.2 of its memory, or for one task in five to 0.9 | Six real programs that a model reviewer saved. That it is 10 to 90% of the memory asked for, and that 3 to 100% of it changes between saves, are guesses. |
| Software of 114 or 870 MB | A [measured uproot environment](software.md), and the measured 2.6 GB of one with ROOT at the same compression. |
| Archives' rates, checkpoints of 100 MB, starts of 2 s, and the shares of tasks that save or estimate | Assumptions. |

A job that cannot write checkpoints loses its crashes if they would carry it past six hours, as in the heavy night. Otherwise today's figure would be set by a few impossible jobs, and saving memory would seem to gain more than it does.
`long-jobs` has three times the jobs, over four days. With the usual number, its one longest job would set the bound, and the ratio would say only which machine that job got.

## The bound

It gains no new argument, since a design could avoid each new cost. Trees can be made by day, an archive can be copied ahead, programs can stay up, and software can be kept.
It loses one: the crashes of a job whose memory may be saved no longer count as wasted work. So the links still set it at 8.1 hours. It is now computed at each run, and a test plays real nights with random faults and every oracle against it.

It is not tight. On the heavy night, a model reviewer's linear program, which knew the future but ignored jobs' lengths, needed 1.05.

## What each assumption was worth

These ran in the model on 0.8.0's planner, at 1,000 slots, on seeds 68001 to 68012, with `tessbench score costs`. Changes are paired, and have their standard errors.

| Taken out alone | Finish over the bound | Change | Medium tasks over fair share |
|---|---|---|---|
| Nothing | 1.36 | | 3.9 |
| Free archives | 2.22 | +0.86 ± 0.04 | 4.3 |
| Even lengths, [whose cause is now known](real-spreads.md) | 1.52 | +0.16 ± 0.03 | 4.1 |
| Checkpoints | 1.49 | +0.13 ± 0.09 | 3.9 |
| Right estimates | 1.46 | +0.10 ± 0.04 | 4.4 |
| Stated rates | 1.37 | +0.01 ± 0.01, and 90% of the work is done 0.05 later | 3.9 |
| Free saves, software and starts | 1.37 | +0.01 ± 0.01 | 3.9 |
| All six | 2.23 | +0.88 ± 0.04 | 4.4 |
| All six, if trees were made by day | 1.70 | | 4.1 |
| And if memory were saved too | 1.52 | | 4.1 |

The costs do not add up, since the archives' long tail hides the others. [Performance](../docs/reference/performance.md#the-real-night) has the figures at 8,000 slots.
Older scenarios have none of the new keys. Six runs of three of them ended at the same instant as before, and the table of nights in the model's tests did not change. Only `--as-replayed` moves them, since it now hides the rates that a replay hides.

## The model was wrong by 29%, and the product was the cause

The first model had whole-file passes, 64 turns and the spool. Three replays of 100 slots took 3.93, 3.68 and 3.80, where it gave 2.80, 2.55 and 2.79. Their archives had given half as many bytes again.

I first blamed the crowded machine, but the origins were reading at their archives' full rate. I then blamed the rule that goes around a slow origin, because `tess grid` warned of one, and nearly fitted a factor for it.
A log of the archives' requests showed something simpler. Of 151 cold files, 65 were read whole at the other mirror too, often 9.0 s after the first began. That is three times a cache's patience.
**A cache that gets no block from an origin for that long takes it to have stalled, and asks the mirror, which begins a pass of its own.** That doubles the work just when archives are the bottleneck.

With that rule, and no fitted number, the model gives 3.77, 3.37 and 3.61, and its archives' bytes are within 9%. At 8,000 slots and real sizes the rule alone costs 0.74 ± 0.04 of the bound.
It costs far less at 1,000 scaled slots, where 9 s stand for 18 minutes and not for 45 s. So judge archives at real sizes.

| Replays of 0.8.0, at 100 slots | How many | Their mean | The model's finish | Either way | Its time to 90% |
|---|---|---|---|---|---|
| `real-night` | 3 | 3.80 | −6.0% ± 1.3 | 6.0% | −5.7% ± 3.5 |
| With `--assume free-archives` | 10 | 1.83 | −4.0% ± 2.3 | 5.7% | −1.2% ± 1.4 |

None broke a promise, and all thirteen warned that other work had saturated the machine, for 26 to 72% of the time. So these neither meet nor refute the aim of 5%. An eleventh with free archives also broke none, and was not compared.

## Twelve replays of 0.9 did not confirm the model

`e7b3efb5` ran on a 32-core VM that ran nothing else, in two batches of six. To fit the time that we had, the night was shortened, which gives real processes' fixed costs more weight. Each replay was stopped after 820 s in all.

```sh
tessbench compare real-night --scale 0.1 --data 0.25 --length 0.6 --limit 760 --seeds SEED --work /dev/shm/w --out out
```

| Seed | Real | Model | Gap | Time saturated | Sleepers late at p99 |
|---|---|---|---|---|---|
| 68201 | 5.07 | 3.27 | −35.5% | 47% | 271 ms |
| 68202 | Unfinished at the limit, with 14 jobs queued | | | 42% | 287 ms |
| 68203 to 68206 | Stopped before they wrote a report, so unchecked | | | | |
| 68207 | 4.18 | 3.40 | −18.7% | 17% | 115 ms |
| 68208 | 4.10 | 3.32 | −19.0% | 19% | 114 ms |
| 68209 | 4.33 | 3.43 | −20.9% | 16% | 108 ms |
| 68210 | 4.62 | 3.64 | −21.0% | 14% | 93 ms |
| 68211 | 4.13 | 3.34 | −19.1% | 13% | 123 ms |
| 68212 | 4.34 | 3.46 | −20.4% | 10% | 76 ms |

Over the seven that finished, the model's finish was 22.1% ± 2.3 too soon, and its time to 90% was 27.8% ± 2.6 too soon. Leaving out the five slow ones flatters it.
The seven broke no promise, and the only violation of 68202 was its count of unfinished jobs. Four reports warned of 16 to 390 kB that were fetched again, within what the check of P4 allows.

**All eight reports warned that the machine was a bottleneck, so the aim of 5% is still not shown.** Six at once was a mistake. We had counted on two cores each, but each used over three on average.
The VM's cores also waited for their host for 20% of the first batch and 9% of the second.

Saturation may not be the whole cause. The second batch's gap stayed near 20% whether it was saturated for 10% or 19% of the time, and the replays of 0.8.0 were within 6% at over 50%, though their sleepers woke only 15 ms late.
The shorter night and the rules of 0.9 that the model lacks are the other suspects. [Replays on machines of their own](where-the-time-goes.md#the-22-was-a-starved-machine-and-no-regression) later found no regression.

## What the model still leaves out

- It has not run the real night at full size. By arithmetic, two origins with 64 passes of 200 MB/s need 97 hours for its 8.9 PB of cold files, and the limit is 81. A smaller grid hides this, since the turns do not shrink with it.
- It lacks the rule that goes around a slow origin, copies of checkpoints that leave their region, and a pilot's rereading of its inputs at each save.
- A job never waits for a late save.
- With `--auto-save`, an image resumes on any machine, and the planner counts on it from the job's start. So that gain is a ceiling.
- Its clock's step is 11 s in `long-jobs`, which may add about 2% to jobs with steps.
