# 503: `MapTask(id).result()` gave the last job's share

**Found by** an independent model tester of the Python package.

**How it showed.** 200 entries of 13,000, with no warning.

**Cause.** Each job's value overwrote the one before.

**Fix.** A second value for one name is an error that says how to find the merge.

**Test.** `test_one_jobs_share_is_never_the_result`.

**Cost.** None.
