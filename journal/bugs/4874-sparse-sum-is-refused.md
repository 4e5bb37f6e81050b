# 4874: a sound sum of sparse arrays was refused

**Found by** an independent model tester of the clients.

**How it showed.** "`_has_canonical_format` is not a sum".

**Cause.** Trials looked at the array's indices and flags.

**Fix.** They look at its numbers, or past a million places at its total. Narrow integers are widened and booleans refused, as for dense arrays.

**Test.** `test_a_sparse_array_is_judged_by_its_numbers` and `test_sparse_arrays_are_added_as_dense_ones_are`, which CI skips for lack of scipy.

**Cost.** None.
