# 2164: an import that set nothing up was refused for having stopped

**Found by** an independent model tester of `tess.map`.

**How it showed.** The job failed when `STEPS = {"count": count}` followed a read of an unsent file.

**Cause.** The fix of 2073 took any mention of a function that makes a setting for a call.

**Fix.** An assignment with no call does not count, but a later use of its name does.

**Test.** `test_an_import_may_stop_before_it_only_names_a_function`.

**Cost.** None.
