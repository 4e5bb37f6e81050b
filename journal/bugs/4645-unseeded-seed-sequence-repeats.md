# 4645: numpy's `SeedSequence()` drew alike in every job

**Found by** an independent model tester of the clients.

**How it showed.** Four toys that each spawned a stream from a global `SeedSequence()` gave one number.

**Cause.** Only whole generators were seeded anew.

**Fix.** A bare sequence keeps its entropy, and spawns other children in each job. Seeded anew are a bit generator that the source makes with no seed, and a `RandomState` after `.seed()`. A sequence that was spawned at home keeps its stream.

**Test.** `test_so_do_the_parts_of_numpys`.

**Cost.** None.
