# 502: `result()` froze the caller's class

**Found by** an independent model tester of the Python package.

**How it showed.** A scan of a cut gave the first value's result each time, on the grid and then at home.

**Cause.** Loading a result made cloudpickle replace the class's methods with copies that had the job's globals.

**Fix.** Results are read with the classes that were sent, and no known class's state is set.

**Test.** `test_a_scan_of_a_global_gives_each_value_its_own_result`.

**Cost.** None. It rests on the names of three functions in cloudpickle's pickles.
