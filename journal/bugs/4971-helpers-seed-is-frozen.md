# 4971: a seed from a helper module or the clock was the same in every job

**Found by** an independent model tester of the fixes.

**How it showed.** Three calls made the same toy, if the script had an argument, one module read `sys.argv`, and another set a package's seed from `seeds.fresh()` or `datetime.now()`.

**Cause.** The fix of [4810](4810-import-sets-by-arguments.md) sent the session's values of what imports set, and told seeds from other settings by a list of words. No list is complete: this was its third regression, after [4925](4925-main-guard-freezes-settings.md) and [4960](4960-arguments-freeze-a-seed.md).

**Fix.** That part of the fix is undone. Statements at the top of a sent module are always left to the job. Giving a job's imports the session's arguments might end both bugs, and was not tried: it changes documented behaviour, imports would act on paths that jobs lack, and no time was left for a tester.

**Test.** `test_a_job_draws_its_own_seed_through_a_helper_module`.

**Cost.** A setting that an import makes from the arguments has its default in jobs again ([4961](4961-arguments-through-a-class.md)).
