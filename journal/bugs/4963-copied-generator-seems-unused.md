# 4963: an Executor may refuse toys from a copy of an unseeded generator

**Found by** an independent model tester of the fixes.

**How it showed.** Six of 48 coin tosses that drew from a jump of a global generator were refused.

**Cause.** The fix of [4921](4921-named-generator-turns-check-off.md) takes an unchanged generator for an unused one.

**Fix.** None, for lack of time. The repeats at home could seed such generators anew.

**Test.** `test_a_call_that_draws_from_a_jump_of_an_unseeded_generator_is_not_judged` is expected to fail.

**Cost.** None.

**In 0.9.0.** Generators are [no longer seeded anew by guess](../randomness.md), so a copy draws in a job what it draws at home.
