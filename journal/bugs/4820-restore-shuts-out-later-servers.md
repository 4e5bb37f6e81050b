# A restore shut out servers that had joined since the backup

**Found by** an independent model tester of the operators' tools. The fix of 4698 had made it worse.

**How it showed.** Two stores were replaced after the backup, and its key was retired. After `restore --backup-only`, the new stores' tokens were refused, and the grid took no work.

**Cause.** A restore lets servers' tokens outlive a retired key, but took their list from the backup alone.

**Fix.** It adds the servers that the stores' log ends with. If that log cannot be read, later servers need new tokens.

**Test.** `TestAStoreThatJoinedAfterTheBackupOutlivesItsRetiredKey`.

**Cost.** None.
