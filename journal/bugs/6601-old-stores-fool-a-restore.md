# Old stores fooled a restore (6601, 5093)

**Found by** independent model testers.

**How it showed.** Two stores that had been removed started at boot. A restore without the third believed them, said that nothing was lost, and gave a committed task's number again. In 5093 every store had gone back to an old folder. Release 0.8 had caught both.

**Cause.** [Release 0.9](../log-rule.md) deleted the restore's other witnesses, since their silence proves nothing. But it kept the claim that they had guarded.

**Fix.** A restore says that nothing is lost only if all the stores but one zone's have run since a leader vouched for them. Otherwise, or with `--without`, it skips task numbers, versions and seeds, and running jobs go on.
It asks every server what it has seen, and uses that only to find more stores or to refuse. A restored group never overwrites a store that the restore did not know and that has more of the old log, and the check names it.

**Tests.** `TestARestoreClaimsNoMoreThanItHasHeard`, `TestNoJobGetsForgottenBytesAfterARestoreThatHearsOnlyOldFolders`, `TestAStoreThatARestoreDidNotKnowKeepsItsLog`, `TestRunningJobsGoOnThroughARestoreThatSkipsNumbers`, and the model.

**Cost.** A restore after a full stop skips ids, and needs a right clock. If every disk that it reaches is old, it still cannot bring back what they lack, and says which stores it doubts.
