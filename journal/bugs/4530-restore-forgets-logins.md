# After `--backup-only`, names lost their accounts

**Found by** an independent model tester of the operators' tools.

**How it showed.** An account logged in after the backup, and was banned. After the restore it logged in under a new name. Another account could take a name that had been given since, though a token that an admin had issued for it still worked.

**Cause.** The restore took bans from the stores' log, but not the ties between names and accounts, nor the list of tokens.

**Fix.** It takes those too. Tokens of a later key are left out, since they are void.

**Test.** `TestNamesStayWithTheirAccountsAfterGoingBackToABackup`.

**Cost.** None.
