# A restore undid bans and revocations

**Found by** an independent model tester of the known limits.

**How it showed.** A user who was banned after the backup submitted again after the restore.

**Cause.** Servers took the restored directory in place of their own, which had the ban.

**Fix.** The leader puts a MAC on each directory's bans, revocations, robots and key ids. A server that is sent a directory which lacks one joins again with its own. The leader takes them if the MAC holds and the epoch lies in the history that the restore left out. A restored leader holds others' calls for 2 s.

`--backup-only` also takes them from the stores' log, if it can read that, so they hold from the first call.

**What stays open.** If no store's log can be read, a ban comes back only when an upgraded server that knew it reports. The tokens of the restored members are spared, or none might be left.

**Test.** `TestRunningServersBringBackWhatABackupLacks`, `TestOnlyTheLostHistorysOwnDenialsAreRecalled`, `TestGoingBackToABackupKeepsTheLaterVersionsUnusedAndTheLaterBans`.

**Cost.** Optional fields, and one join by each server after an `unban`. Not measured.
