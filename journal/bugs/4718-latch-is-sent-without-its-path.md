# 4718: a job was given a package's flag, and skipped its set-up

**Found by** an independent model tester of the fixes.

**How it showed.** A scale of 1 for 2.

**Cause.** The fix of [3324](3324-calls-are-not-checked.md) sent a setter's flag, and kept its path at home.

**Fix.** A statement's values go together or not at all, and a setter that reads what it stores is left out.

**Test.** A case of `test_a_job_has_what_the_script_has_set`.

**Cost.** None.
