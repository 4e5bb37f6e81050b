# A fixed seed gave every range the same random numbers

**Found by** an independent model tester, among [fifty functions](../fifty-functions.md) and those that followed.

**How it showed.** A map smeared 18,000 events with `default_rng(42)`, made in the function. Its six ranges had 3,000 distinct numbers between them. `np.random.seed(1)` and `ROOT.TRandom3()` did the same.

**Cause.** The rule allowed any generator that a call makes, and asked nothing of its seed.

**Options.** Refusing every repeated seed fails sound work, since 100 variations of a scale factor must be the same in all ranges. Comparing seeds in the merge would fail a large task in which two ranges share a `chunk.seed` by chance.
Comparing the answer for a range with that for its halves is the trial of sums, which [was removed](../declared-joins.md). None of these was built.

**Fix.** `seeds.py` notes the state in which own code starts each generator. Such a call is made again for the later half of its events. If the starts are the same and the end is not, the draws go with the events, and the map is refused.

**What stays.** A generator that is not watched, such as `np.random.RandomState(1)`, and one that a package makes from `random_state=1`. numpy's class is compiled, and libraries test for it with `isinstance`, so it cannot be wrapped.
A package's seed may also be sound, as when it starts a fit of each range. One of ten fresh functions was of this kind.

**Test.** `test_ranges_may_not_give_their_events_the_same_random_numbers`, and the expected failure `test_nor_with_a_generator_whose_seed_is_not_seen`.

**Cost.** Nothing for a function that seeds nothing or uses `chunk.rng`. Half a call, once in each process, if its seeds follow the range. Otherwise two seconds, and then a twentieth of its time at most.

## After 0.9.0

The list of seeding functions has gone. `seeds.py` looks at no seed, and follows any generator of numpy, `random` or ROOT, whoever makes it. numpy's compiled classes show a birth by asking for a lock.
A call that has used one is made again for two ranges with no event in common, and each generator is then asked for its next half a million numbers. If one's lie further along the other's, the ranges share a stream and the draws go with the events.
That refuses `RandomState(1)`, `Philox(1)`, `TRandom2(1)` and pandas' `sample(random_state=1)`.

The first version refused a stream that is advanced to the range's own place, which is sound. The second excused that, and with it a function that draws only for rare events. Two more calls now tell them apart.

A rule on answers alone would cover compiled code too: call the function on shuffled events, and refuse a change. It was not built, since it also refuses a seed from the first event, which the manual advises for `reuse=`.

**What stays.** A generator that no object of Python's stands for, as in C++ or numba, and any past a call's first eight. `test_nor_with_a_generator_that_no_object_of_pythons_stands_for` is expected to fail.

**Cost.** Two calls of a few hundred events in each process, if the seeds follow the range. Otherwise a second, and then a twentieth of the time at most.
