# `usage` charged a backup's age

**Found by** an independent model tester of the operator's tools.

**How it showed.** An attempt that was live in the backup was charged until the restore, and listed on its host all that time.

**Cause.** The restore ended it at its own time.

**Fix.** It ends at the backup's last change, the last time at which it is known to have run.

**Test.** `TestARestoreChargesNobodyForTheBackupsAge`.

**Cost.** What ran after the backup is in no account. The command never travels in the log, so it needs no gate.
