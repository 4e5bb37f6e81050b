# 8803: `tess.Concat` numbers through labels that the user chose as a range from 0

**Found by** the model that tested [the fix of 8432](8431-8432-8435-concat-guessed-at-labels.md). **Open.**

**How it shows.** `tess.Concat(counts.reindex(range(3), fill_value=0))`, added up by label, gives 24 labels in place of 3.

**Cause.** Tables that all have an unnamed `RangeIndex` from 0 are numbered through, as one call on all events would. pandas gives the very same index to a new table and to `reindex(range(3))`.

| Way that was weighed | What goes wrong |
|---|---|
| A Series always keeps its labels | Every plain `tess.Concat(table.met)` gains a second level, and a DataFrame still has the bug. |
| Number through only if the rows are as many as the events | A table of jets, or one after `reset_index(drop=True)`, loses its plain index. |
| Refuse if all ranges have equally many rows | So have ranges of one size with a row for each event. |

None was built, since each breaks everyday programs of 0.9.0. A name for the index, or labels in a list, avoid the bug.

**Test.** `known-issues/others/8803-reindexed-counts-are-renumbered.py`.
