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
