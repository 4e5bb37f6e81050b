# 4449: a time in a result hid a lost setting

**Found by** an independent model tester of the fixes.

**How it showed.** A value was 8192 for 16 beside the seconds taken, or as JSON.

**Cause.** The check gave up if anything varied between two runs at home.

**Fix.** It leaves out only the numbers that vary. Numbers in texts are still unseen, as part of 3324, since texts rightly differ by machine.

**Test.** `test_each_function_in_one_wrapper_is_judged_by_itself_and_not_by_its_time`.

**Cost.** None.
