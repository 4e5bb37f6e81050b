# 507: ordinary own modules did not travel

**Found by** an independent model tester of the Python package.

**How it showed.** Namespace packages, cached functions and imports inside functions failed on the grid, as did calls from threads.

**Cause.** Modules went only by value, through a list in cloudpickle that all threads share.

**Fix.** Their sources travel too (see 502), with all that they import, and the list is changed under a lock.

**Test.** `python/tests/test_sending.py`.

**Cost.** As 502.
