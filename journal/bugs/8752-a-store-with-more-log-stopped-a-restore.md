# 8752: a store with more of the old log kept a restored grid from serving

**Found by** CI, in `TestAStoreThatARestoreDidNotKnowKeepsItsLog`. It failed in 4 runs of 4 with the fix of 8550 and 8551, and in none just before. No release had it.

**How it showed.** A restore did without one store, and did not know of another, which then started with more of the old log. The restored matchmakers confirmed nothing, where they should serve and have the check name that store.

**Cause.** A store that the leader will not claim counted as silent, and two silent stores can hide an entry. That doubt used to end by accident, when the restored group grew to three voters. A group now grows only once its stores confirm.

**Fix.** Such a store has answered, and its disk has nothing of the restored group. So unless it has a seat, it weighs as much as any new store in the question of who could hide an entry. It is still not claimed, and gives no consent to the restore.

**Test.** That test, which is unchanged. The model's searches pass as before, but never reach this case.

**Cost.** One more route to an open bug ([8971](8970-8972-checks-of-a-store-with-more-log.md)).
