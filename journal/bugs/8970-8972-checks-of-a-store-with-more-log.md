# Checks of a store with more of the old log (8970, 8971 and 8972, all open)

**Found by** an independent model tester, while checking the fix of [8752](8752-a-store-with-more-log-stopped-a-restore.md). Each has a script in `known-issues/others/`, and passes its control. No fix was tried.

The model cannot check that fix. It ends at a restore's verdict, so none of its leaders has a `Forebear`, and none meets `errOutran`.

## 8970: a second restore gives up the store's log, and says that nothing is lost

**How it shows.** A restore has missed a task, as in [6411](6411-removed-stores-run-on.md), and the check names the store that has it. The operator restores again, with no options.
That restore hears the store, lacks the task, and says that nothing is lost. The time that it gives as its condition is now after the stores were declared lost, so the condition does not warn either. The check then stops naming the store.
The fix of 8752 makes no difference to this.

**Cause.** Only a leader asks `Forebear.outranBy`. `inquest.judge` does not, and `Recover` replaces the `Forebear`. A restore could refuse such a store as it does a fork, until `--without` names one side.

## 8972: a sole matchmaker believes two old stores of its site

**How it shows.** A sole matchmaker and two stores are at one site, and a third store is at another. While the third is down, the two confirm a task. The site goes back to a snapshot, all the stores start, and the number is given again.
The fix of 8752 makes no difference to this either.

**Cause.** `suspects` doubts twins only in a new era. That was [chosen](8550-8551-a-site-goes-back.md), since each reboot of such a grid would otherwise need an operator. But the list had only 8550, whose snapshot has every store.

## 8971: the fix of 8752 opens one more route to 8972

**How it shows.** One of the two stores has more of the old log when the snapshot is taken. The operator clears it while the third is paused, so that it is seated and confirms a task unknown to the third.
The site goes back, and the number is given again. Without the fix, the matchmaker waited and named that store.

**Cause.** The store's disk has nothing of the restored group, but may be an old copy of one that had. It now counts as restarted, and 8972 does the rest.

**Why the fix stays.** This route needs 6411 first, and then all that 8972 needs. The bug that the fix ended needed only 6411 and a lost store.
