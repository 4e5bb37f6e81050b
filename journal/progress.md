# Progress, and the time left

Only committed jobs counted. `--count 3 --slices 48` had no finish time for 100 s, and then "about 7m22s" one second before its end.

| Option | |
|---|---|
| Log finished steps | A write for each, and a new command. Not built. |
| Keep sums for each task in the dispatcher | Every job pays, watched or not, and a new leader must rebuild them. Not built. |
| **Read the jobs when somebody asks** | All of up to 128. Of more, 64 that run, picked at random, and 16 each that wait and have committed. |

Pilots already said which step they had reached. They now add their pace, which stays in the request that the leader keeps anyway. Figures are kept for a hundredth of the task's
age, from 0.4 to 20 s, for at most 16,384 tasks. Pilots are asked for news only if theirs is twice that old, so thousands of `tess wait` over a night ask none.

Each running piece goes on at its own pace, and waiting work takes the mean. The end is the later of the slowest piece's, and that of all work spread over the present slots.
On four slots, sampled every 3 s:

| Task | First forecast by | Forecasts of the end | It ended at |
|---|---|---|---|
| 3 jobs of 48 slices of 1 s | 3 s | 49 s | 49.2 s |
| 200 jobs of 3 slices of 0.2 s | 4 s | 33 to 34 s | 33.7 s |
| 12 jobs of one step of 4 s | 7 s | 12 s | 12.2 s |

Entries were harder. A map that took 44 s was forecast at 351 and 219 s, and later at 117 s when a new piece began, since trial ranges are nearly all fixed cost.
Leaving those out of the pace, and short pieces out of the mean, gave 150 s twice, 57 s, and then 43 to 50 s for one that took 45 s.

## What it costs other work

8,000 jobs of `true` with `submit --wait`, beside a million queued, on a busy machine. Three runs of each build, in turn.

| | Before | After |
|---|---|---|
| The leader's CPU | 30.1 to 31.1 s | 27.0 to 32.1 s |
| The pilot's CPU | 12.9 to 14.1 s | 11.9 to 14.0 s |
| The leader's peak memory | 121 to 124 MB | 125 to 130 MB |
| `tess status` of the million | 22 to 43 ms | 24 to 27 ms |

Nothing is kept for each job, and I did not find what the 3 to 6 MB are. Both builds had the pilot's timing of steps, and neither had the spread of early steps.

## The exact rules in release 0.7

| In `status --json` | Meaning |
|---|---|
| `progress` | From 0 to 1, by finished steps. With `--entries` each file weighs as its size. It is 1 only when the task is done. |
| `eta_s` | Seconds left, if the task keeps its slots and each running piece its pace. Merging is not counted. It is `null` while nothing runs, or once most pieces are overdue. |
| `steps_done`, `steps`, `entries_done`, `per_s` | The counts, and the present rate. |
| `retrying` | At least so many unfinished jobs have used a try. `tess why` has the causes. |

Jobs of one step show no pace, so they have no `eta_s` until one commits, unless you give `--estimate`. For a task of over 128 jobs the figures are estimated from about a hundred.
They may lag by a few percent of the task's run time, and by up to 40 s.
