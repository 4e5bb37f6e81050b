# A small range is tried whole

A PyROOT RDataFrame script with `--entries --stay-up`, over four files of 21 MB on ten slots, took 8.5 and 9.7 times the CPU of four plain processes.
It compiles for about 5 s at each step, and reads for a fraction of one. It ran 30 to 32 steps: the jobs were cut in ten pieces for the idle slots,
and each piece ran a trial range, then one that the trial's start had made too short, and then the rest.

| Option | |
|---|---|
| Compile RDataFrame's templates before `tess.stay` forks | Gains nothing on a process's first step, and the script would no longer start as a fresh one does. Not built. |
| A larger trial range | A slow program on a small file would go unsaved. |
| **Run up to 32 MiB whole, and kill that after 30 s** | Chosen. A slow program loses 30 s on a machine, once for each slot that starts it before the first has learnt. |
| Do not cut small jobs until their length is known | Would end the rest of the waste, but a job of 25 s would no longer spread over idle slots. Not built. |

| CPU over plain processes | Before | After, two runs |
|---|---|---|
| Four slots | 3.7, in 12 steps | 1.20 and 0.73, in 4 steps |
| Ten slots | 8.4 to 9.7, in 30 to 32 steps, 21 to 26 s | 2.8 and 2.2, in 10 steps, 10 and 6 s |

The machine was busy, so the steps say more than the ratios. The aim of 1.3 is met where slots are all in use, and **missed where they are idle**, since each of those pays one start.
Larger ranges are as they were.

The leader asks an attempt only once for steps that it cannot give up. So one that was asked during the long run gives up all but its trial range afterwards.
A task that may leave out failed steps is exempt: an old test showed that it would have left out the whole file for one bad entry.

## Beside release 0.6

`python examples/benchmark/ranges.py WORK 4 10` counts the whole grid's CPU, merges included, and compares every histogram. Three runs of each in turn, on a busy machine.

| CPU over plain processes | `d15fd1a8` | Release 0.6 |
|---|---|---|
| Four slots | 1.34 (1.18 to 1.42) | 3.0 (2.9 to 3.5) |
| Ten slots | 5.8 (4.1 to 5.9) | 7.6 (7.1 to 8.2) |

So the first is at the aim, within the noise, and the second is far worse than the two runs above. One run that was taken apart had 16 steps, each of about 6 s of compiling whatever its range. Ten ran at once.
The two pieces that had found no slot were then cut again, in six, for the slots that had come free. The scheduler takes a piece's time to go with its length, and here none of it does.
To mend that, it would have to learn a fixed cost for each piece. The waste falls only on slots that had nothing else to run.
