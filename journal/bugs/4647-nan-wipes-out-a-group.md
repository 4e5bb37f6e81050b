# 4647: a group that one range lacked was NaN in the result

**Found by** an independent model tester of the clients.

**How it showed.** `value_counts().reindex(range(4))` added up to 275 and three NaNs, which pandas then summed to 275 for 1,030.

**Cause.** pandas marks a missing group with NaN, and its `+` spreads that.

**Fix.** Two tables are refused if one has a NaN where the other has a number. Leaving it out was rejected, since it may be a true NaN.

**Test.** `test_a_group_that_one_range_lacks_does_not_wipe_out_the_others`, which is skipped without pandas, as in CI.

**Cost.** Such a function needs `fill_value=0`.
