# 506: `each=` values were split or turned into text

**Found by** an independent model tester of the Python package.

**How it showed.** `["100,0,200"]` ran as three jobs, and a numpy array as one.

**Cause.** Only sequences were iterated, and values were joined by commas unchecked.

**Fix.** Any collection is taken, and a value that `--each` would change is refused.

**Test.** `test_each_takes_any_collection`, `test_each_refuses_a_value_that_would_change`.

**Cost.** A value with a comma needs a task file.
