# A moved matchmaker of 0.5.0 never votes again

**Found by** an independent model tester of the operator's tools.

**How it shows.** In mid-upgrade it is started at a new address after an election, and stays listed at the old one. Upgrading it mends that.

**Cause.** An old member can claim an address only with a Raft message, and one that is behind sends only probes.

**Attempt, undone.** Its probe counted as a claim if the old address was silent. An independent model tester of the fixes then lost acknowledged tasks in 3 runs of 3 (bug 1561):
the member's old copy started, took the seat back with a probe during a stall, and voted with a stale log. An old member cannot prove which copy it is.

**Lapsed.** Release 0.7 refuses matchmakers of 0.5.0, so its script is gone.
