# Outputs committed on copies in old folders under the stores' mounts

**Found by** an independent model tester, who doubted a sentence of [the rule's entry](../made-stores.md) and tried it with real mounts.

**How it showed.** Each store's files had been copied to a disk, and the old folder lay under the mount. The machines started with no disks, five seconds before the matchmakers.
The stores exited as they should, but a few outputs had committed first, and the mounts hid them. With the stores' calls to the matchmakers cut, over 40 tasks lost outputs in 11 s.

**Cause.** A store with an identity serves before the leader has let it in. Its receipts do not stand, since it has not reported, so the leader asks the stores who has the object. It believed the same stores' answers.

**Fix.** Each answer says where the store found its folder, also when another store passes it on. The leader judges that as it judges a join, and treats one from under the mount as silent.
The job waits, and runs again once the real folders have answered.

Taking no uploads until the leader has answered would have been simpler, but a region's stores must take them after a restart in a cut.

**Test.** `TestNoCopyFromUnderAMountLetsAnOutputCommit` and `TestAStoreAsksAnotherForACallerThatCannotReachIt`. Both runs with real mounts were repeated, and lost nothing.

**What stays.** Such a store can still be one of the two that confirm a log entry, which a majority of the matchmakers has too.
