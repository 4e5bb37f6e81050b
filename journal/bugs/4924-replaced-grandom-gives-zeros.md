# 4924: a replaced `gRandom` gave zeros in every job

**Found by** an independent model tester of the fixes.

**How it showed.** After `ROOT.gRandom = ROOT.TRandomMixMax(1234)` in a module, jobs drew 0.0, 0.0, 0.0. Other engines repeated.

**Cause.** Jobs seeded it with 0, which only `TRandom` and `TRandom1` to `TRandom3` take as no seed.

**Fix.** Every other class gets a random seed above 0.

**Test.** `test_a_shared_generator_of_any_class_is_seeded_anew`.

**Cost.** None.
