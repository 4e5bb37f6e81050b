# Planning by sets of blocks

The planner knew files and their 64ths. Columns interleave, so no 64th of a file that is read by column is ever whole. Such jobs were let in to fetch as they ran, and `columns` took 2.2 times its bound with 90% of its work done at 1.05.
[The last section](#the-exact-rules-in-release-07) has what was built. Figures are simulated, at 1,000 slots unless they say otherwise, and give the finish over the bound as a mean and its worst seed.

## What it gains

Seeds 11001 to 11016, which nothing was tuned on. "Before" is release 0.6's planner with a price for steady cores. "After" also has the prices, racing and placing by day that were built beside this.

| | `columns` | `heavy-night` |
|---|---|---|
| Before | 2.21 (2.83) | 2.06 (2.62) |
| Before, in the [corrected model](#the-model-was-wrong-about-mirrors) | 2.18 (2.87) | 1.98 (2.65) |
| That, with blocks of 16 KiB | 1.84 (2.17) | 1.80 (2.44) |
| After, with blocks of 64 KiB | 1.33 (1.44) | 1.63 (2.06) |
| **After** | **1.08 (1.19)** | **1.46 (1.66)** |
| After, where nobody names their columns | 1.10 (1.20) | 1.58 (2.43) |

The aims were 1.15 and twice as fast for `columns`, which the mean meets, the second only just. That of 1.30 for `heavy-night` is **missed**.
On `columns` origins send 14.4 GB in place of 25.4, and the 99th percentile of small tasks' waits falls from 56 s to 8.
At real sizes and 8,000 slots, seed 1 gave 1.07 and 1.30.

Nights without columns end as they did: `night` 1.32 to 1.33, and with `--divisible 0.7`, `night` 1.24, `stampede` 1.26 to 1.27 and `small-caches` 1.62. The change of unit alone left the table of nights identical.
At real sizes and 4,000 slots a run of `columns` costs the same CPU, 100 s against 102, and no more memory. One of `heavy-night` costs 179 s against 129, with the other changes; choosing among selections is a tenth of it.

Each change alone, on `columns`, seeds 1 to 12:

| Change | Before | After |
|---|---|---|
| Staging by column, with 64 KiB blocks | 2.34 | 1.46 |
| The same with 16 KiB blocks | 1.91 | 1.17 |
| The model's choice of mirror, which is no gain of the product's | 1.17 | 1.08 |
| Unnamed: learning from a running attempt, and not the first finished job | 1.51 (six seeds) | 1.31 |
| Unnamed: streaming where a job is fed fastest | 1.31 | 1.12 |
| Mirrors have the sum of their caps | 1.08 | 1.08, with 3% less from origins, and 7% on `heavy-night` |

On `heavy-night` staging by column alone gave only 1.93 to 1.86, since GPU jobs and sick machines ended those nights.

## What the leader knows of a copy

| Option | Judgement |
|---|---|
| A bit for each block | 30 kB for a file of 4 GB. Not built. |
| Each pair of file and selection as a file of its own | The smallest change, but tasks would share no bytes, and room would be counted several times. Not built. |
| Every column's size, for each layout | Exact overlaps, but the leader would keep layouts, and infer from them that a job is ready. Not built. |
| 64ths for each selection | They would show progress and suit pieces. One count of bytes shows progress too, and pieces are staged by whole files anyway. |
| **The 64ths, a list of selections, and the bytes** | Chosen. Readiness is a cache's word, and sizes are estimates. |

An overlap is estimated from a sketch of the names, of 1,024 bits. A pattern and a name that it matches count as different, so the estimate is also held to the part of the file that is missing.
A selection is immutable, and a job keeps the one that it was counted with until the sweep gives it a newer. That keeps the running sums exact while estimates move, which the random histories' audit checks.

At first a file that came whole for an order by column was taken to show that the selection is large. Another reader may have caused that, so only caches' measurements count now.

Letting jobs stream was to be deleted, and could not be. Other formats, a task's first jobs, and inputs larger than a cache still need it.

## The last 1%, behind a small link

With unnamed columns 99% was done at 1.09 and the night ended at 1.31. Jobs had been let in at a third of the night, in regions with a tenth of the link, and were still reading at its end.
The plan's gain is highest where slots lack work, which is behind slow links, and small tasks may pass the budget for misses. Now a job that cannot wait goes where it would be fed fastest, which gave 1.14. Scaling the others' value by the same pace gave 1.12.

The first guess had been that too many jobs start before their task is understood. Letting in one for each task at once, and no others, gave 1.29 to 1.32 without that rule and 1.12 with it. It was dropped.

## The model was wrong about mirrors

Links were 86% used on a night that they bound. The model read each dataset from its first origin, whose cap several links then shared. Real caches choose a mirror by the file's id, and now the model does.

## What did not shorten the heavy night

Its links end at about 1.3. Of 21.5 GB on them, 17.1 are the cold blocks, which alone need 1.07. About 2.8 are warm files, lost with a cache or needed in another region, and 1.6 are second copies of cold ones.
The rest of the gap is single long jobs. Seeds differ by 0.1, so none of these shows a gain:

| Tried | Without | With | Seeds |
|---|---|---|---|
| More value for more compute in each byte, mildly and strongly (a) | 1.45 | 1.42, 1.47 | 18 |
| Each mirror as a source, with turns (a) | 1.45 | 1.40, but `columns` 1.09 to 1.14: links that waited their turn took worthless copies | 18 |
| On top of that, long jobs fall due (a) | 1.40 | 1.44 | 18 |
| On top of that, no order worth a twentieth of the best (a) | 1.40 | 1.40 | 18 |
| Long cold jobs count up to 120 times more | 1.47 | 1.51 | 24 |
| First copies count five times more while links bind | 1.47 | 1.57 | 24 |
| Four times as much on order | 1.43 | 1.52 | 12 |

(a) Without GPUs or uneven machines.

**Small caches are still bound by pins.** Letting pins take 95% of a cache, which would leave saves no room, gave 1.58 against about 1.63. Releasing inputs that a pilot has copied would change P4, and was not built.
Half of that night's CPU went on finding the owners of refused jobs' files, again for each idle pilot. Remembering them until the next orders took two runs from 39 s to 20.

## Found on the way

All three were in release 0.6.

| Fault | How it showed | Now |
|---|---|---|
| A pilot that had emptied for a wide job was never served again if the caches were full of pins just then. | Seed 16 of `small-caches` never ended, with 95 pilots free. | The reservation ends. |
| Each file of a second copy ranked lowest, and so pushed out the one before. | In that night seven links copied the same two files for ever. | The region that lacks least ranks them as ordinary: 1.63 to 1.61, which is within noise. |
| An idle cache spoke every ten seconds, and a new leader waits one. | In `TestOverlappingColumnsLeaveTheOriginOnce` each election cost 9 s. In one run of five, two files were not counted as staged, probably since their orders went to the other cache. | The leader asks. The test went from 43 s to 26, and passed six times of six. |

## The exact rules in release 0.7

A task whose columns are named or learned has a **selection**. Its jobs lack, value and take room for only the blocks of that selection,
and are ready once a cache says that it holds them all. Everything else on this page applies to them as to other jobs.

An order is for a whole file or for some of its readers' selections, whichever gains most for each byte. Say one task reads `pt`, `eta` and `phi`, and
another those and `mass`. One order then brings four columns for both. A third task that comes later costs only the blocks that are new.

The leader never sees a block's number. For each copy it knows the whole 64ths, up to 64 selections, and the bytes. Caches measure each selection's size,
and the leader estimates overlaps from the columns' names. A wrong estimate costs only time. A new leader hears what is held from the caches.

| A file is staged whole | Because |
|---|---|
| For a job that has given up waiting for a read | It reads more than its task's columns. |
| For `--stream=file`, unless three quarters of the cores that fit the task have FUSE | The other pilots copy whole files. |
| For its 65th selection in a region | A cache remembers no more. |
| By a cache that cannot find the columns, or one of release 0.6 | A whole file serves every selection. |

Ranks and pins are by file. Evicting any of a file's blocks ends its selections, and ordering them again fetches only what is missing.
