# 8435: `tess.Concat` refused labels that did not repeat

**Found by** the model that tested the fix of 8314, which caused it. It was never released.

**How it showed.** A table with `index=range(first, last)` was refused for having the same labels in two ranges.

**Cause.** The first range's index is just like a new table's, and that alone counted as starting again.

**Fix.** Only labels that do repeat are refused.

**Test.** `test_labels_that_are_a_range_of_entries_are_kept`.

**That fix was undone.** The next tester showed that parts which had been numbered anew then hid their repeats, so 22 of 84 rows got another label in silence (8573). A refusal is the lesser fault. A fix needs each part to remember that it was numbered anew. [The later one](8431-8432-8435-concat-guessed-at-labels.md) does that.
