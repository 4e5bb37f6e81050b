# After `--backup-only`, a kept task expired and a withdrawn share was back

**Found by** an independent model tester of the operators' tools.

**How it showed.** After the backup, a user kept a task for ever and shut a group out of a dataset. After the restore the outputs were deleted, and the group read again.

**Cause.** The restore did not take either from the stores' log.

**Fix.** It takes longer times to keep, each version's readers, and the list of ended capabilities. If no log can be read, it lifts every expiry, since any may have been put off. Withdrawals are then forgotten, as part of [112](112-restore-undoes-bans.md): the only cure would end every sound share.

**Test.** `TestGoingBackToABackupDeletesNothingThatWasKeptAndSharesNothingAgain`.

**Cost.** A restore reads every task's progress. After one with no log, owners must remove old tasks themselves.
