# 6705 and 6711: the jobs' guards missed a large array, and `check=False` turned them off

**Found by** an independent model tester of the Python client.

**How it showed.** A global response matrix of 18 MB was counted many times, if another session took the result (6705). With `check=False`, so was a small one, and a fixed seed went unrefused (6711).

**Cause.** The guard took arrays over 16 MiB, and ROOT's objects but for histograms, to be constant. And it ran in the same method as the choice of witnesses, which `check` turns off.

**Fix.** The guard hashes writable arrays of any size, and whatever ROOT can stream. It runs for every map. The comparison at home, which also finds such totals, now counts [in every session](../one-verdict.md).

**Test.** `test_a_large_array_may_be_read_but_not_filled`, `test_an_object_of_roots_may_not_be_filled`, `test_no_check_leaves_the_guards_in_the_jobs`.

**Cost.** Each process reads such an array twice, and after that for at most a twentieth of its time.
