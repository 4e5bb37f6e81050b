# From one job's exit to the next one's start

## The problem

On [separate machines](machines.md) a binding seemed to cost a slot 0.8 s. A temporary probe in the pilot timed each part, in `night` 4101 at `--scale 0.12 --divisible 0.7` on 6 cores. The
1,000 machines' history gave the same from outside, for the first 70% of the bound.

| Median, and mean, in ms | One machine | 1,000 machines |
|---|---|---|
| Collecting outputs, emptying the sandbox, packing | 1.6, 2.4 | |
| From the exit to the pilot's next binding | 12, 159 | 200, 1,528 |
| From a piece's binding to its program's first word | 33, 44 | 175, 295 |
| of which waiting for the first input | 10 | |
| of which getting a sandbox | 0.1, 10 | |
| Between two steps | 13, 15 | 16, 79 |
| of which the pilot's own work | 0.3, 0.9 | |
| From a piece's exit to its commit | 145, 157 | 189, 211 |

The last row was in the 0.8 s, but costs the slot nothing: it is offered again before the upload. The large means of the second row are slots for which no job was ready.
Most of the 13 ms between steps is the replay's own program starting.

## Options

| Option | At most | |
|---|---|---|
| Tell the leader before emptying the sandbox | 2 ms a binding | Not built: the next job could then miss that sandbox, and a new one costs 12 ms or more. |
| Keep more sandboxes ready | 10 ms a binding | Not built: it already overlaps the wait for the first input. |
| Bind a slot's next job before its last ends, and fetch its input meanwhile | 45 ms a binding on one machine, 0.4% of slot time; 0.37 s on 1,000, about 2% | Not built. It is the only one that removes the round trip, and it is the scheduler's: it must guess when a job ends, and take the binding back when another slot frees first. |

Real jobs are a hundred times longer and round trips are not, so nothing was changed. What does grow with real jobs is the first input, which a slot waits for at the site's network's speed. That was not measured.
