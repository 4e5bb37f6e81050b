# 4873: a `TRandom2(0)` loses a seed that is computed later

**Found by** an independent model tester of the fixes.

**How it showed.** After `SetSeed(int(text))` jobs drew other numbers than the session, with an `Unchecked` warning.

**Cause.** Only a `TRandom3` records its seed, and the source does not show this one.

**Fix.** None. Refusing would fail the ordinary global `TRandom2(0)` whose function calls `SetSeed(chunk.seed)`, and keeping the state would make unseeded jobs draw alike.

**Test.** `test_a_computed_seed_holds_in_a_generator_that_was_made_with_none` is expected to fail.

**Cost.** None.

**In 0.9.0.** A function that draws from a generator of the session is [refused](../randomness.md). `test_rules.py` tests it.
