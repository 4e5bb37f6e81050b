# Halfway through an upgrade, the loss of one store stopped the grid

**Found by** an independent model tester of upgrades.

**How it showed.** The matchmakers and two stores of three were upgraded from 0.6. The check passed, and with one of those two down nothing committed.

**Cause.** The grid began to wait for the stores' copy of the log as soon as two could keep it.

**Fix.** It begins once three keep it, or no store of 0.6 is running. Failing the check was rejected, since the manual has the operator wait for it before the next server.

**Test.** `TestAnUpgradedGridWaitsForTheStoresOnlyOnceItCanLoseOne`.

**Cost.** Until the third store is upgraded, a restore cannot vouch for the last moments, and skips numbers as under 0.6.
