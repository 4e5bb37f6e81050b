# One job waited for a dead origin, though another region had its data

**Found by** the developers, in a test whose caches were paused at random.

**How it showed.** In 2 of 64 runs, eleven jobs got their columns from the other region and the twelfth waited for minutes.

**Cause.** An origin was preferred to a region until eight orders were stuck or its measured pace had fallen. One stuck order might do neither. This is from reading, and a test of the planner shows it.

**Fix.** An origin comes last while an order is stuck and nothing has come from it since, as a region already did.

**Test.** `TestALoneOrderLeavesADeadOriginForARegionThatHasTheFile`.

**Cost.** None in the table of simulated nights.
