# After `key retire`, matchmakers elected no leader

**Found by** an independent model tester of the operator's tools.

**How it showed.** One was down at the retirement, another restarted, and all three then waited for each other.

**Cause.** Members sign with their oldest key. The one that had missed the retirement was refused, and only a leader could tell it.

**Fix.** A member signs with its newest key for a peer that has refused the oldest. `retire` has made sure that it has that one.

**Test.** `TestAMemberReachesPeersOnEitherSideOfARotation`, `TestMatchmakersElectALeaderWithOneThatMissedARetirement`.

**Cost.** None.
