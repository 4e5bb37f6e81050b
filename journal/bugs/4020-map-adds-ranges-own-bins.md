# 4020: histograms were added though each range had chosen its bins

**Found by** an independent model tester of the clients.

**How it showed.** `np.histogram(x, 4)` over 0 to 1,999 gave edges from 2,524 to 4,518.

**Cause.** Edges were known only by being equal in two ranges.

**Fix.** The [trials](2390-map-adds-constants.md) find such edges, and counts that come without them. Refusing any evenly rising array was tried, and [failed sound work](4124-scale-scan-taken-for-edges.md).

**Test.** `test_what_is_no_sum_is_named`.

**Cost.** That of the trials.
