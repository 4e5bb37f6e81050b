# 4020: histograms were added though each range had chosen its bins

**Found by** an independent model tester of the clients.

**How it showed.** `np.histogram(x, 4)` over 0 to 1,999 gave edges from 2,524 to 4,518.

**Cause.** Edges were known only by being equal in two ranges.

**Fix.** Evenly rising ones count too. The [trials](2390-map-adds-constants.md) find counts that come without their edges.

**Test.** `test_edges_that_each_range_has_chosen_are_refused`, `test_what_is_no_sum_is_named`.

**Cost.** None.
