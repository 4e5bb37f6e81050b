# A restore with one store upgraded served nobody

**Found by** an independent model tester of backups and restores.

**How it showed.** After a restore halfway through an upgrade from 0.6, users' commands exited 75 with all stores up.

**Cause.** One store with a log made the restored group require two.

**Fix.** The stores' logs make it required only if two stores can keep one.

**Test.** `TestARestoreHalfwayThroughAnUpgradeRequiresTheLogOnlyIfTwoStoresCanKeepIt`.

**Cost.** None.
