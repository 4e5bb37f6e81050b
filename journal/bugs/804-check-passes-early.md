# The check passed before saves had their second copies again

**Found by** the fixers of 804 and 1223, by reading.
**How it showed.** It passed for a second or two after a cache's restart, for two leases after its death, and when no server had room for the copy.
**Cause.** Only a server that was copying said so, and it had first to notice the loss.
**Fix.** Each server reports its incarnation, and those of the peers on which its saves rest. The leader compares them. A copy that cannot be made is a problem too, with its job's name.
**Test.** `TestTheCheckFailsFromACachesDeathUntilItsSavesHaveTwoCopiesAgain`, `TestSavesThatRestOnAPeerWhichHasStoppedFailTheCheck`.
**Cost.** Two fields in a server's status. If one of a region's two caches is down and the other has a waiting job's save, the check fails until it is back or removed. Peers of 0.5.0 are not counted on.
