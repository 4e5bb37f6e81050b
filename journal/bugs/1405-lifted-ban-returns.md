# A returning server banned a user again

**Found by** an independent model tester of the fixes.

**How it showed.** A cache that was down since before an `unban` returned after a restore, and undid even an `unban` made after it.

**Cause.** Bans of the lost history were only ever added. Servers that refused nobody did not report, and later unbans were not remembered.

**Fix.** Every server reports when the epoch jumps, as it does at a restore. A later directory's bans replace an earlier one's. An admin's decision since the restore overrules both.

**Test.** `TestTheLatestDecisionOnABanStands`, `TestAServerReportsAfterARestoreThoughItRefusesNobody`.

**Cost.** Optional fields, and one join by each server after a restore. Not measured.
