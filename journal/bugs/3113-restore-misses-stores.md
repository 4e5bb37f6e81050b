# A restore heard only the older stores

**Found by** an independent model tester of the stores.

**How it showed.** Two new stores took over from three that were down. Only the old ones answered the restore, which forgot a committed task, gave out its number again, and said that nothing was lost.

**Cause.** A restore learned of stores only from the backup and from other stores.

**Fix.** It also asks the caches, relays and origins which stores they know, and waits for those. They can only add to the list.

If none of those servers answers, nothing that can be heard would know of new stores. To an old store, a cut is the same as the death of the matchmakers. The restore then no longer vouches for the state: it says why, and skips numbers. At first it did so only if every store had restarted, which missed the cut. A grid that has no cache, relay or origin at all still goes by that rule.

**What stays open.** The same cut may have taken a cache too, and all the servers on the other side may be silent at the restore. Each server that is heard then holds just what it would if the matchmakers had died at the cut, which is the ordinary reason for a restore. So the only cure is to skip numbers at every restore. That ends running jobs and needs a right clock, and the tasks would be forgotten all the same.

**Test.** `TestARestoreWaitsForStoresThatOnlyOtherServersKnow` and `TestARestoreWithNoWitnessOfNewerStores`, and `TestARestoreDoesNotVouchOnTheWordOfStoresAlone`. `TestARestoreDoubtsAWitnessThatWasCutOffToo` is expected to fail.

**Cost.** A restore waits up to 3 s for servers that are silent. Every server answers `/v1/stores`. A restore that hears only the stores, or only other servers of release 0.7, skips numbers, and runs unfinished jobs again.

**In release 0.9** [a rule](../log-rule.md) has replaced what is described here.
