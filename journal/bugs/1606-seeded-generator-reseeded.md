# 1606: a seeded numpy generator was seeded anew

**Found by** an independent model tester of the fixes.

**How it showed.** `PCG64(1234).jumped()`, or a generator with a restored state, gave other numbers at each run.

**Cause.** 1511 looked only at the recorded seed, which numpy leaves beside a state that was set.

**Fix.** A generator is seeded anew only if its stream comes from that seed. One whose state was set keeps it if every call in the user's code that makes such generators has a seed, and is refused otherwise.

**Test.** `test_a_generator_whose_state_was_set_keeps_it`, `test_a_generator_whose_state_may_be_set_or_drawn_is_refused`, `test_an_unseeded_generator_that_jumped_does_not_make_jobs_alike`.

**Cost.** `default_rng()` with a restored state is refused, as are a drawn `RandomState()` and `MT19937(1).jumped()`.
