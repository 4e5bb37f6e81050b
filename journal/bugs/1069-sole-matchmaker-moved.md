# A grid's only matchmaker could not be moved

**Found by** an independent model tester of the operator's tools.

**How it showed.** New tokens named its old address, and bans had no effect.

**Cause.** It looked for the leader only at listed addresses, so it never joined at its new one or refreshed its directory.

**Fix.** A matchmaker calls its own address too.

**Test.** `TestAMovedMatchmakerLooksForALeaderAtItsNewAddressToo`.

**Cost.** None.
