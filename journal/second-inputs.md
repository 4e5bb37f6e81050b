# Metadata, seeds and second inputs

## The problem

An independent model tester wrote an ordinary analysis for release 0.6. It needed ten maps, since a function could not learn its sample and `genWeight` is missing from data.
A trained model could not be applied, because a task had one kind of input. A second Pythia production seeded by `{job}` repeated three of four files.

## Seeds

A repeated seed in a generator duplicates events, and nothing shows it.

| Option | Verdict |
|---|---|
| A 63-bit hash of task, job and step | Never repeats, but Pythia takes at most 900,000,000, and numpy's older generator 32 bits. Users would take a remainder, which is the next row. |
| A hash within 900M | By calculation a production of 100,000 steps has 5.6 equal pairs. |
| A logged counter, as it is | No repeats, but every new grid starts at 1, and so meets the seeds that people pick by hand. A restore would give numbers twice. |
| **The counter, through a keyed permutation** | Chosen. 900M is 30,000 squared, so four Feistel rounds permute exactly Pythia's range. When the numbers run out, or after a restore, the next task's random key starts them again. |

A task reserves its jobs times its longest job's steps, so no plan stores a seed.

Under `--entries` each file has 10,000 fine steps, and a task of 10,000 files would take a ninth of all numbers. Such a task gets a key of its own instead.
An equal seed there goes with other events, so it duplicates nothing.

Pilots size ranges by the clock, and pieces are cut anywhere. Seeding by a run's first step would be wrong: in a small file many steps begin at one entry, so
the same range would get another seed after a cut. The seed is that of the first step that begins at the range's first entry. Ranges of one result are disjoint, so theirs differ.
A racer or a later attempt that starts at the same entry has the same seed, though it may end elsewhere. We did not force fixed ranges on seeded tasks:
no two tasks share seeds, so that would make nothing reproducible, and it would cost the sizing.

A retry keeps its task's seeds. With new ones, a crash that depends on the numbers would be selected away, and could not be debugged.

Python cuts a step into chunks at entries that the pilot does not know. `chunk.seed` is the file's seed and `first`, through a bijection of 32 bits: distinct within a file, and between files by chance.

## Metadata

Labels named `meta.K` would have needed almost no code, and old pilots would fill them. But labels tell results apart, so a corrected cross section would split one sample into two, and every plan would repeat the bytes.
Instead a task stores each distinct set once, and a plan has its place. Where variants meet, only the keys on which they agree are kept, so a conflict is refused where it is used.
A new version inherits nothing, and `--extend` demands every key again, since a sum of weights would go stale unnoticed.

## Friends

Pairing by order is the obvious way, and one missing file shifts every later pair. Simulated files often have equal counts, so no check of entries would notice.
Outputs therefore pair by the job's recorded input, and other files by name.

Names have two traps. The longest common ending pairs `wjets/f3` with `nn/ttbar/f3` if its own friend is missing, so the whole path below the friends' common folder must fit.
That still pairs them if *all* friends are in `nn/ttbar`. So a pair is also refused if the catalogue has a file that fits the friend's folders better. A property test deletes friends at random to hold both.
A pair can still be wrong if the folders' names say nothing and the user names the wrong dataset.

A task that waits for a second input could have stayed unplanned, as with `--input-task`. But listed jobs are not stored, and its size would be unknown.
It is planned at once, and its start replaces the pages of plans, each with one that has the same jobs, so a leader may fall halfway.

## Programs that stay up

An older loop would pass `{seed}` on as text, which `atoi` reads as 0. So a program must ask with the names that it will read, and fails if it does not.
The first version gave such a program a friend's URL as its second input, because one index was not widened. The test's friend had a tree of another name, which caught it.

## Cost

The scheduler gets each friend with its input's steps, and `--with` files with all. By itself that took a cold job with 300 MiB of conditions, in five pieces,
from 536 MB of reads that missed the cache to none (one run each). Cuts assumed that no two inputs share a step, and now go by groups.

Seconds for `tess submit`, three times each in turn, on a busy machine:

| Task | Before | After |
|---|---|---|
| 100,000 files | 0.13 to 0.19 | 0.17 to 0.22 |
| with `{meta.K}` | | 0.20 to 0.28 |
| with as many friends, by name | | 2.2 to 3.6 |
| 1M jobs with no input | 0.26 to 0.37 | 0.42 to 0.56 |
| with `{seed}` | | 0.70 to 0.96 |

So each job of a plain task costs about 0.2 µs more, to look for the new placeholders. Friends need both files' entries in the catalogue, which a split otherwise never reads.

## The exact rules in release 0.7

`--meta K=V` is kept with that version of the dataset, up to 8 KiB; a new version starts with none. It follows the sample through `--input-task`, merges and datasets made of outputs,
and is in `tess jobs --json`, manifests and `$TESS_INPUTS_FILE`. A job over several samples keeps the keys on which they agree. A task is refused if any job lacks a key that it uses.

A label named `seed` or `meta.K` comes first, and `--text seed` leaves the braces alone.

With `--with`, `{NAME}` is the path of a whole, read-only copy, even under `--stream`. Several files, up to 1,000, give one argument each, and keep their folders. `--merge` does not get them.

Second inputs are staged, cached and checked like any other, and their room is added to `--disk`. A name that is also a label's is refused.

### Friends

With `--friend`, `{NAME}` is the one file that pairs with `{input}`, in the same form. Beside `{inputs}` it is a list in the same order.

| The friends are | An input pairs with |
|---|---|
| A task's outputs, or a dataset of those | The one that was made from it, by a job with that one input, or by a step under `--keep-steps`. Failing that, the one that the same job made beside it. Labels that both jobs have must agree. What a sample or a job with skipped steps made is not its input's friend. |
| Files of the archive, or uploads | The one of its name, in folders of the same names as far as those tell the friends apart: `nn/ttbar/a.root` for `mc/ttbar/a.root`. An ending that all friends have, as in `a_scores.npy`, is allowed. One whose folders or name fit another file that the grid knows better is refused. |

A friend that is missing, ambiguous or wanted by two inputs refuses the task, by name. If the task has had to wait, its jobs fail instead, and `tess retry` looks again. A dataset must not be removed during that wait.

Before a step runs, the pilot compares the entries of the `--entries` tree, or of `Events`, in both files. A file's only tree stands in for one that it lacks. A difference fails the step.
Files that are not ROOT's are not compared, and nothing compares the order of the events.
