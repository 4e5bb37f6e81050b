# After `--backup-only`, a retired key worked until a server joined

**Found by** an independent model tester of the fixes to restores.

**How it showed.** An admin's token of a key that was retired since the backup took a backup of the restored grid.

**Cause.** Keys were retired again only at a server's join, though the restore had read the stores' log.

**Fix.** The restore retires them itself, and so does the leader when it first hears a store.

**Test.** `TestARestoreRetiresAKeyBeforeAnyServerHasJoined`.

**Cost.** None.
