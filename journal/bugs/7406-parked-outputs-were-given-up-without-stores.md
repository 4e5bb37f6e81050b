# 7406: parked outputs were given up while no stores could be reached

**Found by** an independent model tester.

**How it showed.** A region regained the leader twelve leases before the stores. Its four finished jobs ran again, on pilots that could not store an output either.

**Cause.** The leader gave up a parked output five leases after its relay got stuck, and did not know whether the caches or the stores were to blame.

**Fix.** The relay says which. An output that waits only for the stores is kept for `max_wait`, as one on a pilot is, unless a site where its job may run has committed since, five leases ago or more.

**Test.** `TestAnOutputThatWaitsForTheStoresIsGivenUpOnlyForASiteThatCommits` in `dispatch`. The tester's script failed before, and passes.

**Cost.** On a grid where nothing else commits, such a job waits for the stores, though another region might have reached them.
