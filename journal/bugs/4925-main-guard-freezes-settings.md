# 4925: `parse_args` under a main guard froze what imports set

**Found by** an independent model tester of the fixes.

**How it showed.** A seed that a module chose at import was the session's in every job.

**Cause.** The fix of [4810](4810-import-sets-by-arguments.md) searched the whole text of each module.

**Fix.** Only a module's top counts, outside tests of `__name__`, and the functions that it names there.

**Test.** `test_what_a_jobs_own_import_sets_is_left_alone`.

**Cost.** None.
