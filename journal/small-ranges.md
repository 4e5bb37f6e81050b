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
