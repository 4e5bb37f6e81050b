# 4921: naming a generator turned an Executor's check off

**Found by** an independent model tester of the fixes.

**How it showed.** A lost setting gave 0.333 for 0.5 in a function that could smear, and did not.

**Cause.** The fix of [4811](4811-executor-refuses-unseeded-toys.md) gave no verdict if any generator was sent.

**Fix.** There is none only if the repeat has changed such a generator's state.

**Test.** `test_a_call_with_an_unseeded_generator_is_judged_unless_it_draws`.

**Cost.** None.
