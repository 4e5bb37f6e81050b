# 1122: a seed at a module's top gave every job the same numbers

**Found by** an independent model tester of the fixes.

**How it showed.** Six files got three sets of random numbers.

**Cause.** Since the fix of 502 the top level runs in each job.

**Fix.** `random` and numpy are seeded afresh after the imports.

**Test.** `test_a_seed_at_a_modules_top_does_not_make_jobs_alike`.

**Cost.** None.
