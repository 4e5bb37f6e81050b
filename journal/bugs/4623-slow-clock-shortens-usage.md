# A slow clock on the leader made `usage` leave out the newest jobs

**Found by** an independent model tester of the core.

**How it showed.** With the leader's clock ten minutes behind, `usage --host` left out the last ten minutes. At two days, `usage` was empty, and `partial` got expired tokens.

**Cause.** Those three went by the machine's clock, while records have the group's time.

**Fix.** They go by the group's time, and a list of visits with no end has none.

**Test.** `TestUsageAndSavesGoByTheGroupsTime`.

**Cost.** None.
