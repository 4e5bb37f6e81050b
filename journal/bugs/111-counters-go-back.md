# Restoring an older backup and then a newer one sent counters back

**Found by** an independent model tester of the operator's tools.

**How it showed.** Stores ignored every later tombstone, so nothing was deleted and revived jobs could not commit.

**Cause.** A restore skipped by the backup's age, so the older backup jumped further than the newer one.

**Fix.** Tasks, uploads, tombstones, files, versions and attempts are set by the grid's age, which all backups agree on. The backup's age is used only where that would be less, as with a wrong clock. A fresh backup and restore mends a grid that was harmed.

**Test.** `TestNoCounterGoesBackWhicheverBackupIsRestoredNext`.

**Cost.** Longer numbers after a restore: a grid that is a year old goes on with task ids of 11 digits and attempts of 8.
