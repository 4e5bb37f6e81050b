# 4925: `parse_args` under a main guard froze what imports set

**Found by** an independent model tester of the fixes.

**How it showed.** A seed that a module chose at import was the session's in every job.

**Cause.** The fix of [4810](4810-import-sets-by-arguments.md) searched the whole text of each module.

**Fix.** At first the search left out tests of `__name__`. It has since been removed ([4971](4971-helpers-seed-is-frozen.md)).

**Test.** `test_what_a_jobs_own_import_sets_is_left_alone`.

**Cost.** None.
