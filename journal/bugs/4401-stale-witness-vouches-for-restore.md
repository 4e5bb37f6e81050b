# A server that had been down with the stores vouched for a restore

**Found by** an independent model tester of the fixes to restores.

**How it showed.** The stores and the origin lost power, and new stores took over. Only the old machines answered the restore, which forgot a task and said that nothing was lost.

**Cause.** The fix of [3113](3113-restore-misses-stores.md) counted any answer as a witness.

**Fix.** One server counts only if it has heard a leader since it started. Otherwise every origin, cache and relay must answer.

**Test.** `TestAfterTheStoresHaveRestartedARestoreVouchesOnlyWithWitnesses`.

**Cost.** After a full stop, a restore skips numbers unless it can reach all those servers. One more header.
