# 4448: functions with one decorator shared one check

**Found by** an independent model tester of the fixes.

**How it showed.** The second lacked a setting in silence, or was refused for the first.

**Cause.** The Executor knew a function by its wrapper's code.

**Fix.** It also goes by the functions that are wrapped, enclosed or passed.

**Test.** `test_each_function_in_one_wrapper_is_judged_by_itself_and_not_by_its_time`.

**Cost.** None.
