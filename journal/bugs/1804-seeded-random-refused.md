# 1804: `random.Random(options.seed)` was refused

**Found by** a model developer, who reconstructed it from an unfinished fix. An independent model tester's report on the fixes of 1601 to 1609 was lost, and may have had it under another number.

**How it showed.** Every job failed, where 0.5.0 was right.

**Cause.** The fix of 1511 read the seed from the source, which does not show it.

**Fix.** Where the source does not decide, `twister.py` undoes the generator's steps and finds the repeated key that a short seed leaves.

**Test.** `test_a_generator_whose_seed_is_an_option_keeps_its_state`, `test_a_generator_that_may_have_a_seed_gives_no_numbers_until_it_is_seeded`.

**Cost.** 0.3 s for each such generator that has no seed. One that has given over 120,000 floats at home is still refused.
