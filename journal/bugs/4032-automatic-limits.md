# 4032: a histogram with automatic limits took those of its first range

**Found by** an independent model tester of the clients.

**How it showed.** Of 1,500 values up to 1,499, the bins held 540.

**Cause.** `Add` fixes a buffered histogram's axis from its own entries.

**Fix.** Two such histograms with entries are refused, as unbuffered ones with other bins were. `Merge` would be right only until a buffer fills, so a task would fail or not by how it was cut.

**Test.** `test_a_histogram_with_automatic_limits_is_refused`.

**Cost.** None.
