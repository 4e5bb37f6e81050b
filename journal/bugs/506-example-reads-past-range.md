# 506: the benchmark example counted RNTuple entries twice

**Found by** an independent model tester of the Python package.

**How it showed.** Ranges of 3,000 gave more events than the file has.

**Cause.** An RNTuple's `iterate`, in uproot 5.7, reads past `entry_stop`.

**Fix.** The example reads each chunk with `arrays`, as `tess.map` does. No other example uses `iterate`.

**Test.** `test_the_benchmark_counts_each_entry_of_a_range_once`.

**Cost.** None.
