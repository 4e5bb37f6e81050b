# 4960: one module's look at the arguments froze another's random seed

**Found by** an independent model tester of the fixes.

**How it showed.** Three calls made the same toy, if any sent module had `VERBOSE = "-v" in sys.argv`.

**Cause.** The fix of [4810](4810-import-sets-by-arguments.md) then sent the session's value of every setting that imports make.

**Fix.** It does so only if the session has arguments, and not for a module whose import names a source of random numbers, the time or the process.

**Test.** `test_what_a_jobs_own_import_sets_is_left_alone`.

**Cost.** Such a module's settings from the arguments are lost again, as a part of 3324. A seed that it takes from another module is still the session's.
