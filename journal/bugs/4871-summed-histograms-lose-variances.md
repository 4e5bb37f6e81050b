# 4871: summed boost-histograms lost their variances

**Found by** an independent model tester of the clients.

**How it showed.** `variances()` was `None` for unweighted counts from several ranges. An axis that grows failed with only "axes not mergable".

**Cause.** The `+` of boost-histogram 1.6 marks every sum's variances as unknown.

**Fix.** They stay known if both sides knew them. Axes that differ are still refused, now with the place in the result and the remedy.

**Test.** `test_histograms_of_counts_keep_their_variances`, which CI skips for lack of the library.

**Cost.** None.
