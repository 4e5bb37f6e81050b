# 2661: `result()` of a sample gave its warning twice

**Found by** a model tester.

**How it showed.** The same warning came from waiting and from fetching.

**Cause.** Each of those commands tells what was left out.

**Fix.** `result()` takes only the warnings of `get`, and `wait()` those of the last task.

**Test.** `test_a_files_sample_is_the_same_beside_other_files_and_is_warned_of_once`.

**Cost.** None.
