# A store that was killed after `tess rm` reported damage

**Found by** an independent model tester of the core.

**How it showed.** It dropped the removed outputs as bad copies. The other stores read all that they shared with it, and the check failed meanwhile.

**Cause.** A deletion frees the bytes before the index is synced. After a crash the scrub read them before the store had applied its tombstones again.

**Fix.** The scrub begins once the store has them, as the search for lost objects already did.

**Test.** `TestTheScrubWaitsForTheTombstones`.

**Cost.** A store that starts while the matchmakers are away scrubs nothing until they are back.
