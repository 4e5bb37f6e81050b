# Skims from Python

## The problem

`tess.map` could keep no file, so a model reviewer had to move a skim into a script of its own. Its Parquet output could not be mapped either.

## Who writes the file

The grid already gives a job's merge each step's output once and in order. So a skim is an ordinary map with a second output, and needs no new rule in the queue.

| Option | |
|---|---|
| Keep each step's file | Ranges follow machines' speed, so thousands of small files, and other ones at each run. Not built. |
| Each step writes Parquet or ROOT, and the merge joins them | pyarrow cannot copy a row group, so everything is encoded twice. A step needs a spool anyway, since a later range may widen a type. Not built. |
| **Steps spool awkward's buffers with LZ4, and the merge writes the file** | Chosen. One place sees all types, and row groups are 32 MiB or more however small the ranges. The price is that one core encodes a job's file, and that `tess partial` shows spools. |

The counts and witnesses go in `tess-record.pickle`. The leader passes over that name as it does over logs, or every `--input-task` and `--from-task` would need a `--glob`.
A witness has each column's sum in place of the events, which the comparison would turn into Python lists.

An empty range has no say in a column's type: `np.array([])` is float64, and would have rounded event numbers. Columns that only some ranges have are refused. Filling them with None would make "absent" depend on how files fell into jobs.

## Figures

`skims.py`, on three slots of a machine with a load of about 55 on 32 cores, so times are rough. The direct script has one core, and has done its imports. Each figure is the range of eight runs, four in each format.

| Input | Direct | tess | The next map |
|---|---|---|---|
| 3.6 MB | 0.06 to 0.15 s | 1.7 to 2.9 s | 1.5 to 2.3 s |
| 3.6 MB, in a warm pool (five runs) | | 0.8 to 0.9 s | 0.5 to 0.6 s |
| 434 MB, of which a quarter is kept | 3.5 to 6.2 s | 4.8 to 6.7 s | 1.4 to 2.0 s |

So three slots do not beat one warm core at this size. In one run of 5.0 s the three pieces took 2.4 s, and the merge 1.7 s. A small skim costs about what any map does.

The worst gap was in wide files, where the work for each column of each range was serial. These are processor seconds, with the 947 columns of a real NanoAOD file:

| Change | Before | After |
|---|---|---|
| The merge joins the spools' buffers before awkward sees them: 20 ranges to Parquet | 2.19 | 0.41 |
| The same, to ROOT | 8.9 | 5.2 |
| A range's sums walk the layout | 0.092 | 0.006 |

Nine tenths of what is left for ROOT, by a profile, is uproot's `mktree`, which is quadratic in the branches and does not grow with the ranges.

A skim of 6 million events and a skim of that were exact, event by event, through five kills of the pilot and twelve lost pieces.

## Wrong guesses

- That awkward's own functions would do. conda installed awkward 2.6.8 with pyarrow 25 and numpy 2.5. There `ak.from_arrow` and `ak.from_parquet` fail on everything, and `ak.to_packed` on what `ak.firsts` returns. So the package has its own `from_arrow` and `_packed`. The latter gives one form for each type, which the quick join then needed.
- That uproot would share a counter among branches if given one name. It does so only for a record's fields, so lists with one prefix and equal lengths are zipped first.
- That a prefix ends at the first underscore. A real RNTuple has `_collection0`, whose branches lost theirs.

## What stands in the way

- Ranges are not cut at row groups. A piece that starts inside one fetches that group's columns, and decodes from its start.
- A job's size follows its inputs, since what a skim keeps is not known beforehand. One that keeps over half of 8 GB needs `disk=`.
- `result()` fetches every job's record, of 2 MB in the run above.
