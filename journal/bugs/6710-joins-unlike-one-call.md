# 6710, 6704 and 8302: sums, tables and attributes that differed from one call's

**Found by** an independent model tester of 0.9.0; 8302 was a lead of that report. **Fixed.**

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 6710 | `tess.Sum` of a pandas table of `UChar_t` gave 32 for 800. | Only numpy's own arrays were widened. | Every number is added in 64 bits, in any container. That covers 32-bit floats too, whose sums stop growing. |
| 6704 | `tess.Concat` replaced an index of event numbers, and repeated `ak.to_dataframe`'s `entry`, so an HT was 360 for 60. | Any unnamed index of integers was taken for row numbers, and any named one was kept. | Only the index that pandas gives a new table is renumbered. A named label that comes in two ranges is refused, and so is an unnamed integer that repeats within one. |
| 8302 | An attribute of a dictionary's subclass or of a histogram had the first range's value. | The join copied the first object. | Attributes that differ are refused. |

**Considered.** Refusing every index that repeats between ranges would refuse `tess.Concat(table[table.pt > 80])`, which is everyday work with right values. Such a table keeps the labels that the function gave it, as with `pandas.concat`. They are places within a range, where 0.9.0 numbered the rows anew.

**Cost.** Sums of narrow arrays come back in 64 bits. A table indexed by a label that rightly repeats, such as `run`, needs `reset_index()`.

**Tests.** `python/tests/test_joining_ranges.py`.
