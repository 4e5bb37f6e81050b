# 505: tess counted another cycle than the reader opened

**Found by** an independent model tester of the Python package.

**How it showed.** 400 of 1,000 events, in a file that uproot had updated, and 100 of 1,000 after `TKey::Keep`.

**Cause.** ROOT opens the first key that is listed and uproot the highest, and a kept cycle is stored negated.

**Fix.** Cycles are compared without their sign. If the two readers' choices differ in their counts, the job fails and asks for a cycle.

**Test.** `entries.TestCyclesAreCountedAsReadersOpenThem`, `test_a_tree_that_readers_would_open_differently_must_be_named`.

**Cost.** Such a file needs `Events;2`, even for uproot.
