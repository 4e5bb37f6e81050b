# 4960: one module's look at the arguments froze another's random seed

**Found by** an independent model tester of the fixes.

**How it showed.** Three calls made the same toy, if any sent module had `VERBOSE = "-v" in sys.argv`.

**Cause.** The fix of [4810](4810-import-sets-by-arguments.md) then sent the session's value of every setting that imports make.

**Fix.** At first, modules that name a source of random numbers were left out. That missed other sources, so no such value is sent any more ([4971](4971-helpers-seed-is-frozen.md)).

**Test.** `test_what_a_jobs_own_import_sets_is_left_alone`.

**Cost.** That of 4971.
