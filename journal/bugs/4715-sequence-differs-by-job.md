# 4715: a `SeedSequence()` had another entropy in each job

**Found by** an independent model tester of the fixes.

**How it showed.** Toys that were seeded from its logged entropy differed from a direct run's.

**Cause.** The fix of [4645](4645-unseeded-seed-sequence-repeats.md) made the sequence anew.

**Fix.** Only its count of children is drawn anew. A bit generator keeps its state if the source jumps or advances one.

**Test.** `test_so_do_the_parts_of_numpys`.

**Cost.** That count has 31 random bits, so among many thousands of jobs two may share a stream.
