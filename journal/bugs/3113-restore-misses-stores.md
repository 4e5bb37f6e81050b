# A restore heard only the older stores

**Found by** an independent model tester of the stores.

**How it showed.** Two new stores took over from three that were down. Only the old ones answered the restore, which forgot a committed task, gave out its number again, and said that nothing was lost.

**Cause.** A restore learned of stores only from the backup and from other stores.

**Fix.** It also asks the caches, relays and origins which stores they know, and waits for those. They can only add to the list.

If none of those servers answers, and every store has restarted since it last heard a leader, nothing that can be heard would know of new stores. That looks just like a power cut, so no restore can find them. It then no longer vouches for the state: it says why, and skips numbers. Doing so at every restore was rejected, since it ends running jobs and needs a right clock.

One form is left, in which the old stores were only cut off, and no other server runs. To each of them that is the same as the death of the matchmakers' machines, which is the ordinary reason for a restore.

**Test.** `TestARestoreWaitsForStoresThatOnlyOtherServersKnow` and `TestARestoreWithNoWitnessOfNewerStores`.

**Cost.** A restore waits up to 3 s for servers that are silent. Every server answers `/v1/stores`. After a full stop, a restore with only the stores running skips numbers, and runs unfinished jobs again.
