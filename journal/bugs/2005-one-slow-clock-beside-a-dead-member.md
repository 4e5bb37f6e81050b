# 2005: with one matchmaker down, one slow clock overruled a right one

**Found by** an independent model tester of the core.

**How it showed.** The follower was 9 days behind. `tess get` said that its token had expired, and new pilots were refused.

**Cause.** Of an even number of clocks, the group's time was the lower of the two in the middle.

**Fix.** It is the one nearer to applied time, which a sweep renews every minute.

**Test.** `sim.TestOneWrongClockOfTwoDoesNotMoveTheGroupsTime`.

**Cost.** None. Two clocks still cannot be told apart if the log has stood still for over half their difference: the earlier is then taken, as before.
