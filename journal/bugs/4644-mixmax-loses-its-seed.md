# 4644: a `TRandomMixMax` lost its seed

**Found by** an independent model tester of the clients.

**How it showed.** Three generators with three seeds gave one number on the grid.

**Cause.** ROOT does not stream those engines.

**Fix.** They count as objects that cannot be sent: a job uses its import's, and any other is refused by name.

**Test.** `test_a_generator_whose_state_root_would_drop_is_refused`.

**Cost.** Pass the seed in place of such a generator.
