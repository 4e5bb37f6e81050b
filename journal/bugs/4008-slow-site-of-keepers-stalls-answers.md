# A slow site with two of the log's three keepers slowed every answer

**Found by** an independent model tester of the core.

**How it showed.** Four stores stood at two sites, and the way to one site fell to 50 kB/s. `status` took 1 to 3 s, and 88 submissions passed in 40 s. With that site cut off, 500 did.

**Cause.** The leader chose keepers by room, site and region, and dropped one only when it fell silent.

**Fix.** A keeper lags once its acknowledgements have mostly been late for 5 s. Among stores that are otherwise alike, one that lags comes last. So the log stays at as many sites as before, and never moves into a region for this. The same run then passed 496 submissions.

**Test.** `TestTheThirdKeeperLeavesASiteThatLags` and `TestAStoreLagsOnlyIfItIsMostlyLate`.

**Cost.** The new keeper may need the whole state. If more than three stores are all slow, they take turns. Not measured.
