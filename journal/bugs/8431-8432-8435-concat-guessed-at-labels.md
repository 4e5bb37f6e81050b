# 8431, 8432 and 8435: `tess.Concat` guessed what a table's labels mean

**Found by** the model that tested [the fix of 6704](6710-joins-unlike-one-call.md). **Fixed.**

**How they showed.** The labels of `value_counts()` were numbered anew, so events of two jets had dozens of multiplicities (8432). A selection of pairs of jets was refused (8431), as was `index=range(first, last)` (8435).

**Cause.** Unnamed integers were taken for places if they were smaller than the range's longest column. pandas keeps no trace of where an index came from, so any such rule is wrong for one side.

**The rule.** No label is changed. Where unnamed integers come in two ranges, the index gains a second level with each row's place in the whole.
So `groupby(level=0)` is right for labels, and `drop`, `loc` and `idxmax` are right for a selection, which is what plain repeats got wrong (8314). The bound, and the rule `Rows`, are deleted.

Tables that all have the default index are still numbered through, as one call would. Their lengths go with the part, so their labels come back if a later range has others. That is what [the first fix of 8435](8435-a-range-of-labels-was-refused.md) lacked.

The range's number was weighed as the second level. It would align two tables of one function, but it depends on how the work was cut.

**Tests.** `test_no_label_is_changed_and_no_row_shares_its_index` and its neighbours in `python/tests/test_joining_ranges.py`.

**Cost.** `tess.Concat(table[cut])` has an index of two levels, where 0.9.0 numbered the rows. `reset_index(drop=True)` gives the old table.
