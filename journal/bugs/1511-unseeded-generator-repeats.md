# 1511: `np.random.default_rng()` drew the same numbers in every job

**Found by** an independent model tester of the fixes.

**How it showed.** Three jobs gave one number.

**Cause.** The generator's state was pickled.

**Fix.** A generator with no seed is seeded anew in each job. Where it does not show whether it had one, the calls that make such generators in the user's code decide. If they do not agree, a `random.Random` gives no numbers until the job seeds it. A long seed that is such a call's argument counts as one.

**Open in 0.6.0.** A numpy seed of 97 to 128 bits that is neither a literal nor a global, as from a file, still counts as none: numpy records it as it does the system's.

**Test.** `test_an_imported_random_function_does_not_make_jobs_alike`, `test_a_generator_with_a_long_seed_keeps_its_state`, `test_a_generator_that_may_have_a_seed_gives_no_numbers_until_it_is_seeded`.

**Cost.** See 1804.

**In 0.7.0.** A generator whose seed may be long or none is the job's own import's if a module made it, and is otherwise refused ([how](../map-checks.md)).
