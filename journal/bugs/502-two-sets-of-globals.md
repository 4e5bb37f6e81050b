# 502: an own module had two sets of globals

**Found by** an independent model tester of the Python package.

**How it showed.** Variations that set a module's variable all gave the nominal result.

**Cause.** cloudpickle rebuilt the module from one copy of its globals, and its functions from another.

**Fix.** A job imports the module from its source, and then gets the caller's globals, with functions bound to the one module. An import that fails there, as on a file that is only at home, is noted and does not matter, since every value that is used comes too. A value that cannot come fails when it is used.

**Test.** `python/tests/test_sending.py`, which compares with a call at home.

**Cost.** An own module's top level runs in each job, and a merge loads `fn` as well as `reduce`. A result with objects of an own module needs that module to be read.
