# Checking the model against real processes

Planners are tuned in virtual time, so whatever the model gets wrong they will learn. One small night took 2.3 to 2.9 times its bound on real processes, and 1.34 in the model.
The aim was a model within 10% of a replay of the same folder, or to know what it lacks.

## The heavy grid

Each folder was replayed once, and simulated with `--as-replayed`. Every result had the right hash, and no promise was broken in 30 replays. One `skims` was stopped at 200 s, unfinished; the model gives it 250.
Cells are the model over the replay: the mean, and the range.

| | Nights | Finish | Within 10% | Time to 90% of the work | Bytes into regions |
|---|---|---|---|---|---|
| `heavy-night`, A | 6 | 0.95 (0.81 to 1.08) | 4 | 0.95 (0.87 to 1.06) | 0.98 (0.92 to 1.02) |
| `heavy-night`, B | 4 | 0.95 (0.91 to 1.01) | 4 | 0.97 (0.95 to 0.98) | 0.96 (0.94 to 1.01) |
| `columns`, A | 6 | 0.96 (0.92 to 1.08) | 6 | 0.87 (0.70 to 1.04) | 0.92 (0.88 to 0.97) |
| `columns`, B | 4 | 0.90 (0.75 to 0.97) | 3 | 0.99 (0.87 to 1.12) | 0.91 (0.90 to 0.93) |
| `skims`, A | 5 of 6 | 0.88 (0.66 to 1.15) | 1 | 0.80 (0.72 to 0.97) | 0.88 (0.81 to 0.93) |
| `skims`, B | 4 | 0.97 (0.72 to 1.40) | 0 | 0.88 (0.82 to 0.95) | 0.98 (0.74 to 1.35) |

A is `--scale 0.1 --length 0.25`, seeds 1 to 6, three replays at once on 32 cores of their own. B is `--scale 0.05 --length 0.4`, seeds 11 to 14, on an oversubscribed machine. In A every report warned that the machine was a bottleneck.
Nothing in the model was fitted to these.

**`heavy-night` and `columns` meet the aim on average, and `skims` misses it.** The model is early nearly everywhere. What it lacks:

- **Starting a program and keeping a step's output cost nothing.** In `skims` the replays' slots were stalled for 870 to 1,860 s, and the model's for 16 to 525, beside 4,300 s of computing. A step lasts 0.6 s at that length, and no real start shrinks with it.
  That is the likely cause of the gap at 90%, and should be far smaller at real lengths. It was not measured apart from the machine's load.
- **The end of `skims` is a lottery.** It is the time that the one small region needs to send what it happened to run, so a few jobs placed otherwise move it by a third, either way. A single pair of runs cannot agree within 10% until the planner budgets outputs.
- **It counts no bytes for TLS, proofs and requests,** and takes the blocks that columns touch on average. That may be why `columns` brings in 8% more for real.
- **Misses cross a link in order, a file at a time.** Real readers share it. In one tiny night of two days, a job with 16 cold files stayed 280 s behind a link of 75 kB/s, and the night took 7.2 times its bound against the model's 3.4.

## The night that the model missed

`night`, seed 72, at `--scale 0.1 --regions 4` and without its events. Region `r2` holds seven of the eight files of each job of one small task, and the replay copied the seven to `r0`.

| Tried | Finish over the bound |
|---|---|
| The first guess, that it is chance: 60 values of the control's latency, in both versions of the model, with and without saves | 1.21 to 1.44 in all 240 runs |
| Pilots join at random within the first second, 40 runs | Mostly as before; 2.07 and 2.38 in two |
| One region's pilots join half a second early: `r0`, `r1`, `r2`, `r3` | 1.30, **2.87**, 1.69, 1.47 |

A small task's jobs fall due in one region, which then fetches all that they lack while the others leave them alone. Release 0.6 chooses that region as soon as any pilot fits, and never chooses again.
In the model all pilots came in one instant, so it chose among all regions. On a real grid one is always first. `simulate --first REGION` now shows that. It is not the default, because the older scenarios' results must stand.

## A difference that is on purpose

A small `night` of two days took 1.24 times its bound replayed, and 3.33 in the model. Work that would go an hour unsaved is kept on steady machines. The model scales that hour with the night, to 12 save intervals.
A real grid knows it as 60 leases, and a replay's lease cannot be under 2 s, so there no job is ever that long. With `--as-replayed` the model gives 1.28.
The model's default is the one that stands for a real night. **Replays do not exercise that rule at all.**

## Two faults of the model that other runs found

Two hundred random nights with faults had found neither.

- **Loans starved readers.** What a cache lent was taken off its rate first, without limit. It showed only when links were made 20 times as fast for an ablation, and no night finished. A loan now gets what one more reader would.
- **A file that columns had filled stayed cold to the scheduler.** The old mask was read in the same statement as the call that changed it. A job that needed the file whole then waited for ever. One of the six nights in A did not finish in the model, and did for real.
