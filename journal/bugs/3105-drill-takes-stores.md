# A waiting drill took a live grid's stores

**Found by** an independent model tester of backups and restores.

**How it showed.** A folder made with `--backup-only` was started beside the live grid, and waited. Two of three live matchmakers were paused for 8 s. The drill led, and replaced the stores' log with the backup.

**Cause.** A rival counted only for two election timeouts after it was last heard. The drill had overwritten the address of the one member that still ran. And `--backup-only` dropped the record by which a restored group sees that the stores have gone on.

**Fix.** - A restored member that has heard of another group's leader waits until each of its members refuses connections, or is emptied. Silence does not count.
- It asks all the old addresses, that of its own name too.
- `--backup-only` keeps the record of how far the stores were.
- Those three would still let a drill in while an idle grid restarts. So the stores tell `restore` whether a leader is at work. If one is, and the restored state may lack something, the folder is marked and never claims a store, and `restore` says so.

**Test.** `TestARestoredMemberThatHasHeardALeaderWaitsThroughItsSilence`, `TestADrillThatTheGridHasOutrunNeverTakesItsStores` and `TestSettlingHangsUpOnlyOnALeaderThatIsSilent`.

**Cost.** A restore takes up to 3 s more if an old leader's connection is still open. If old matchmakers that were at work are switched off while the restored one waits, that one must be started again. After `--backup-only`, as after any restore, the grid waits for each store that the restore heard. The ledger and `Look` have new fields.
