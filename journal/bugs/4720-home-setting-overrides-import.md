# 4720: the session's setting replaced that of a job's import

**Found by** an independent model tester of the fixes.

**How it showed.** A module set an option from a variable in `env=`, and jobs had 16 for 32.

**Cause.** The fix of [3324](3324-calls-are-not-checked.md) also sent what imports set.

**Fix.** Statements at the top of a sent module are left to the job.

**Test.** `test_what_a_jobs_own_import_sets_is_left_alone`.

**Cost.** None.
