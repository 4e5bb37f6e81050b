# A leader that could not reach the stores kept office

**Found by** an independent model tester of the core.

**How it showed.** No chained task started for as long as that lasted.

**Cause.** Only the leader reads outputs, and it tried for ever.

**Fix.** A leader that has missed two stores or more for a lease asks the members how many they reach, and hands over to one that reaches more. If the stores are down for all, it stays.

**Test.** `TestALeaderYieldsOnlyToOneThatReachesStoresThatItNeeds`.

**Cost.** Three calls to each store in a lease. Optional fields; an older member is never chosen.
