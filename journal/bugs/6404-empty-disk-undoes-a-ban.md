# An empty disk undid a ban, and stranded a store

**Found by** an independent model tester.

**How it showed.** An admin banned a user while two stores were down. One matchmaker then lost its disk, and a new era began without the ban. The one store that had the entry was refused for good.

**Cause.** Testimony took an unconfirmed entry for one that nobody knows of, but an admin's changes take effect at once. And no store could give an entry up.

**Fix.** The rule of [6401](6401-old-machine-outvotes-history.md) makes that majority wait. It also waits if any server has a later directory than its log, which covers bans, revocations and drains.
A leader that has proved itself claims a store whose extra entries are of an era that has been left. That showed a second fault: a store kept its old entries if the new state's index was lower.

**Tests.** `TestAStoreYieldsWhatAnEraBeganWithoutOnlyOnProof`, `TestAMemberTestifiesOnlyForWhatItsOwnLogNames`, `TestAStateOfALaterTermReplacesAllThoughItsIndexIsEarlier`, and the model.

**What stays.** A change of which the admin was told that the stores lack it can still be lost with a matchmaker's disk, if every server that heard of it is silent too. The warning now says so. To refuse such changes would leave no way to ban anybody while the stores are down.
