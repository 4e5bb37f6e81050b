# One read error on the resuming pilot threw a sound save away

**Found by** an independent model tester of the core.

**How it showed.** The job started afresh, and its new saves outranked the good one.

**Cause.** An error from reading the unpacked files passed for a bad save.

**Fix.** Such an error ends the attempt, at no cost in tries.

**Test.** `TestAMachineThatCannotReadASaveGivesTheJobBack`.

**Cost.** None.
