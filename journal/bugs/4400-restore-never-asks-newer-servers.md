# A restore asked only the servers that its backup named

**Found by** an independent model tester of the fixes to restores.

**How it showed.** With a backup from before the origins, caches and relays joined, it missed newer stores and forgot a task. Or it skipped numbers for want of a witness, though all were running.

**Cause.** It looked for them in a store's directory, which is abridged.

**Fix.** It also asks those of the state that it has replayed.

**Test.** `TestAfterTheStoresHaveRestartedARestoreVouchesOnlyWithWitnesses`.

**Cost.** Up to 3 s more for servers that are silent.
