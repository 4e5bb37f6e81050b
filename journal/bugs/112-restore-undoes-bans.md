# A restore undid bans and revocations

**Found by** an independent model tester of the known limits.

**How it showed.** A user who was banned after the backup submitted again after the restore.

**Cause.** Servers took the restored directory in place of their own, which had the ban.

**Fix.** The leader puts a MAC on each directory's bans, revocations, robots and key ids. A server that is sent a directory which lacks one joins again with its own. The leader takes them if the MAC holds and the epoch lies in the history that the restore left out. A restored leader holds others' calls for 2 s.

`--backup-only` also takes them from the stores' log, if it can read that, so they hold from the first call.

If the stores were down at the restore, they could confirm a banned user's request before they had joined again. So the leader now takes each store's list before it claims that store, and refuses users' calls until it has claimed enough.

**What stays open.** If every disk that knew of a task, a ban or a login is lost, only the backup is left. It is the same file whether or not they happened, so no restore can bring them back. With the stores merely down, `--backup-only` also forgets which account had which name ([4530](4530-restore-forgets-logins.md)). The tokens of the restored members are spared, or none might be left.

**Test.** `TestRunningServersBringBackWhatABackupLacks`, `TestOnlyTheLostHistorysOwnDenialsAreRecalled`, `TestGoingBackToABackupKeepsTheLaterVersionsUnusedAndTheLaterBans`, `TestARestoredLeaderTakesTheBansOfStoresThatCannotJoinIt`. `TestABanOutlivesTheLossOfEveryDisk` is expected to fail.

**Cost.** Optional fields, and one join by each server after an `unban`. Not measured.

**In release 0.9** [a rule](../log-rule.md) has replaced what is described here.
