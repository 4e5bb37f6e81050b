# 6307: a pool failed on missing lists of records

**Found by** an independent model tester of 0.9.0. **Fixed.**

**How it showed.** A pool's map over a Parquet column of lists of records, some of them missing, failed with a `TypeError`. A plain map read it.

**Cause.** A pool keeps decoded events by pickling them, and awkward 2.6.8 with numpy 2.5 cannot pack such an array.

**Fix.** Events that cannot be kept, or cut from what was kept, are read from their file. That costs a pool its gain for such columns.

**Test.** `test_a_pool_reads_missing_lists_of_records`.
