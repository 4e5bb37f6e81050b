# A grid that was upgraded with a store down never waited for the stores

**Found by** an independent model tester of the fixes to restores.

**How it showed.** Such a grid confirmed a task with all its stores down, and a restore forgot it.

**Cause.** The fix of [3128](3128-upgrade-rests-on-two-stores.md) waited for a third keeper even if that store was dead.

**Fix.** It waits only while some store answers as one of 0.6, or has not been tried.

**Test.** `TestAnUpgradedGridWaitsForTheStoresOnlyOnceItCanLoseOne`.

**Cost.** If the dead store returns on 0.6, the grid rests on the other two until it is upgraded.
