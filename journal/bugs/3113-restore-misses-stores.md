# A restore heard only the older stores

**Found by** an independent model tester of the stores.

**How it showed.** Two new stores took over from three that were down. Only the old ones answered the restore, which forgot a committed task, gave out its number again, and said that nothing was lost.

**Cause.** A restore learned of stores only from the backup and from other stores.

**Fix.** It also asks the caches, relays and origins which stores they know, and waits for those. They can only add to the list.

This stays open if none of those servers runs either. Nothing that can be heard then knows of the new stores, and the case looks just like a power cut. Skipping numbers at every restore was rejected, since it ends running jobs and needs a right clock.

**Test.** `TestARestoreWaitsForStoresThatOnlyOtherServersKnow`. `TestARestoreWithNoWitnessOfNewerStores` is expected to fail.

**Cost.** A restore waits up to 3 s for servers that are silent. Every server answers `/v1/stores`.
