# What a piece leaves for the merge

## The problem

A job's steps run on many machines, and one attempt must then see exactly what a whole job's merge sees: every step's outputs and logs, once, in order.

## Options

| | |
|---|---|
| Each piece's outputs go to the stores | Two synced copies of something that can be recomputed, and every byte crosses a link twice. Kept as the last resort. |
| The merge pulls parts from wherever they were made | It holds a slot while they cross. Kept for when the home region does not answer. |
| A part is the piece's last save, with a special serial | No new route, but a cache of the last release would take piece 0's part for an ordinary save and drop it with the others, for ever. Other jobs' saves would push it out after an hour. |
| **A part has a save's format, but a route and room of its own, on the caches of the job's home** | Chosen. |

The merge loads the parts into the same `progress` that a whole job builds step by step, so `--merge`, `--keep-steps` and the logs are one piece of code. It checks for itself
that the parts tile the steps, whatever the log says. A part of over 256 KiB from another region gets one copy: the way in is the scarce one, and a lost part costs only its steps.

## Giving up steps

A step is claimed under the same lock that a trim takes, so a step that is given up was never started there. Two cases were not obvious:

- An attempt that has yet to load its save does not know how far earlier ones got. Holding back the answer would make the leader repeat the question at once, in a loop. It answers that it gives up nothing.
- A stale attempt can save steps that have since become another piece's. So a save records how much each run had printed, and a loader drops the extra runs with their lines. `stdout` is a result.

A save is written as version 1 while that tells the whole truth, so a whole job still moves between old and new pilots.

## Figures

One job of 40 steps of 10 s, on `tess up --regions 2 --pilots 2 --slots 10`, took 10.9 s from `submit` to the end of `wait`, in 40 pieces. That is one run, on 32 cores with a load of over 100.

## Saves of many large outputs

Every save holds all the outputs so far. Only new files were sent, but the pilot hashed all of them each time, and the cache still writes a whole new parcel.
The pilot now remembers the hashes. CPU for each step, one run each on the same busy machine:

| | Pilot, before | After | Each cache, before | After |
|---|---|---|---|---|
| 40 steps of 0.5 s, 2 MB each | 59 ms | 17 ms | 62 ms | 61 ms |
| 100 steps of 0.02 s, 400 kB each | 34 ms | 10 ms | 15 ms | 24 ms |

In the second the saves cannot keep up, so a quicker pilot sends more of them and the caches pay most of the gain. The cure is for a cache to link the files that it has, and not
to copy them. It was not built: a damaged file would then stay in every later save, where today the next save heals it, and a piece has few steps.
Spacing saves out was rejected too, since a finished step is promised to be one.

## The exact rules in release 0.7

A piece that has run its steps frees its slot, and then stores its outputs and logs as a **part**, in the format of a save. The log records which attempt's
part counts, and its hash. The job's merge fetches every part, checks that together they cover each step once, and runs as a whole job's merge does.

| A part goes to | Copies |
|---|---|
| The caches of the job's home region, where the merge runs | Two, or one if it is over 256 KiB and comes from another region |
| Or else, those of the region that made it | Two |
| Or else, the stores: if it is over a sixteenth of a cache's `--size`, or the caches are full or away | Two |

If no cache or store has a part, its steps run again at no cost in tries, and their new part goes straight to the stores, so a job ends though its regions cannot reach each other. Servers that are silent are waited for 5 minutes, and caches for as long as the piece ran, less the time of earlier merges, if that is longer.
If the leader hears such a server, the merge moves to another machine after 5 minutes instead, up to three times.

Parts may take an eighth of a cache's `--size`, apart from saves, and `tess_part_bytes` is what each holds. They go when their job commits, or expire as saves do. When that room is full, those older than 10 hours are handed to the stores.

`--merge` runs once for each output name, in a clean directory with the sent files, even if the job had only one step. Parts whose paths would not fit on a command line
(about 2 MB) get short names with the same extension, which is enough for about 65,000. A job in which every step writes one name, and that merges, may have at most 50,000 steps.
`--keep-steps` keeps step K's outputs in `step-K/`.

A failure names its step, counted from 1, with its file and slice: `step 3 of 4 (run7/delta.root, slice 0)`.

Keep a step's outputs to what a site's network moves in 7 s, or the next step waits for them to be saved. A job that resumes loads those of all its finished steps.
