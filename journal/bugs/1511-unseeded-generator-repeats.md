# 1511: `np.random.default_rng()` drew the same numbers in every job

**Found by** an independent model tester of the fixes.

**How it showed.** Three jobs gave one number.

**Cause.** The generator's state was pickled.

**Fix.** A numpy generator whose entropy has the 128 bits that numpy takes from the system is seeded anew in each job. One with a smaller seed keeps the caller's state.

**Still open.** A `random.Random()` does not record whether it had a seed, so it keeps its state. Seeding all anew would change tables that are drawn from a seed on first use. Its case of the test is expected to fail.

**Test.** `test_an_imported_random_function_does_not_make_jobs_alike`.

**Cost.** A seed of 97 to 128 bits that the user gave counts as none.
