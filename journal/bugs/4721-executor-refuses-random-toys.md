# 4721: an Executor refused sound toys by chance

**Found by** an independent model tester of the fixes.

**How it showed.** A toy that returned 0 or 1 from `gRandom` was said to lack a setting.

**Cause.** Both repeats at home began from the session's state, so the answer looked steady.

**Fix.** Each seeds the shared generators anew, as a job does. There is no verdict if the two leave one that they used in different states.

**Test.** `test_a_call_that_draws_is_judged_only_if_it_seeds_itself`.

**Cost.** Such a call is not checked for a lost setting.
