# 1606: a seeded numpy generator was seeded anew

**Found by** an independent model tester of the fixes.

**How it showed.** `PCG64(1234).jumped()`, or a generator with a restored state, gave other numbers at each run.

**Cause.** 1511 looked only at the recorded seed, which numpy leaves beside a state that was set.

**Fix.** A generator is seeded anew only if its stream (PCG's increment, Philox's key) comes from that seed. Other kinds have no such part: if their state is not the seed's first, they are refused.

**Still open.** An unseeded generator that jumped, or got an unseeded one's state, looks seeded, and draws the same numbers in every job, as in 0.5.0. numpy keeps nothing that tells them apart.

**Test.** `test_a_generator_whose_state_was_set_keeps_it`, `test_a_generator_whose_state_may_be_set_or_drawn_is_refused`. `test_an_unseeded_generator_that_jumped_does_not_make_jobs_alike` is expected to fail.

**Cost.** An unseeded `RandomState()` that was drawn from at home is refused, and so is `MT19937(1).jumped()`.
