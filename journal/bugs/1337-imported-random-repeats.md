# 1337: `from numpy.random import normal` drew the same numbers in every job

**Found by** an independent model tester of the clients.

**How it showed.** Six jobs gave one pair of numbers.

**Cause.** The function is a method of the module's generator, which was pickled with it.

**Fix.** The generators of `random` and `numpy.random` go by name.

**Test.** `test_an_imported_random_function_does_not_make_jobs_alike`.

**Cost.** None.
