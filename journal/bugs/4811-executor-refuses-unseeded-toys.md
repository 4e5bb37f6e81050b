# 4811: an Executor refused sound toys from a global `default_rng()`

**Found by** an independent model tester of the clients.

**How it showed.** About one function in eight that returned 0 or 1 was said to lack a setting.

**Cause.** Both repeats at home began from the session's state of that generator, so the answer looked steady.

**Fix.** There is no verdict if the call draws from a generator that was seeded anew for the job. Before any refusal the call is repeated up to 20 more times, for a generator that it makes itself.

**Test.** `test_a_call_with_an_unseeded_generator_is_judged_unless_it_draws`. The further repeats have no test.

**Cost.** Such a call is not checked for a lost setting, and a refusal comes up to 10 s later.
