# A moved matchmaker of 0.5.0 never voted again

**Found by** an independent model tester of the operator's tools.

**How it showed.** In mid-upgrade it was started at a new address after an election, and stayed listed at the old one.

**Cause.** An old member could claim an address only with a Raft message, and one that is behind sends only probes.

**Fix.** Its probe is a claim too, on the same terms: the old address must be silent.

**Test.** `TestAProbeOfAnOlderReleaseClaimsASilentSeat`.

**Cost.** None.
