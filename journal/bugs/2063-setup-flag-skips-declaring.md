# 2063: a flag that was set at home made the job skip its C++

**Found by** an independent model tester of `tess.map`.

**How it showed.** The job failed with "Failed to get attribute" when the flag guarded `LoadMacro`, or the function began with `if _ready: return True`.

**Cause.** As 2062. Only a bare `return` counted as a guard.

**Fix.** As 2062. Any `return` before a setting is a guard.

**Test.** `test_a_package_is_set_up_in_the_job_though_it_was_at_home`.

**Cost.** See 2062.
