# 1734: Python's `get` did not warn of a cut log

**Found by** an independent model tester of the clients.

**How it showed.** Only the manifest said so. Missing jobs and mixed code went unsaid too.

**Cause.** Only one known note was passed on.

**Fix.** Everything that `wait` and `get` say after their report of success is a warning.

**Test.** `test_get_warns_of_a_cut_log_and_not_of_a_whole_result`.

**Cost.** None.
