# 6710, 6704, 8302, 8314, 8316 and 8319: sums, tables and attributes that differed from one call's

**Found by** an independent model tester of 0.9.0; 8302 was a lead of that report. **Fixed.**

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 6710 | `tess.Sum` of a pandas table of `UChar_t` gave 32 for 800. | Only numpy's own arrays were widened. | Every number is added in 64 bits, in any container. That covers 32-bit floats too, whose sums stop growing. |
| 6704 | `tess.Concat` replaced an index of event numbers, and repeated `ak.to_dataframe`'s `entry`, so an HT was 360 for 60. | Any unnamed index of integers was taken for row numbers, and any named one was kept. | Labels are kept, and refused if they come in two ranges. Only labels that may be places are numbered anew, and only if they would repeat. |
| 8302 | An attribute of a dictionary's subclass or of a histogram had the first range's value. | The join copied the first object. | Attributes that differ are refused. |

**Telling places from labels.** `table[table.pt > 80]` and a table indexed by event number both have an unnamed index of integers.

| Rule | What goes wrong |
|---|---|
| Number the rows anew, as 0.9.0 did | Event numbers are replaced in silence. |
| Keep the labels, as `pandas.concat` does | That was the first fix. A tester showed that `drop` by label then left 1,100 rows for 1,555 (8314). |
| Refuse any that repeat | It refuses an everyday selection, whose values are right. |
| **Labels are places only if every range's lie within that range** | Chosen at first, and [since replaced](8431-8432-8435-concat-guessed-at-labels.md). It was still a guess. |

An `entry` of `ak.to_dataframe` is refused if it comes in two ranges, whatever its `subentry` (8319). An attribute counts on a `UserDict` too, and if only one range has it (8316).

**Cost.** Sums of narrow arrays come back in 64 bits. A table indexed by a label that rightly repeats, such as `run`, needs `reset_index()`.

**Tests.** `python/tests/test_joining_ranges.py`.
