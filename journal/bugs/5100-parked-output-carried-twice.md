# 5100: finished jobs ran again after a cut

**Found by** the real night on [106 machines](../where-the-time-goes.md), where a region with one store and a thin link was cut off. At least 143 finished jobs ran again, because their outputs "could not be taken from the caches to the stores".

**Cause.** A relay tells the leader of all its parked outputs, and is told to carry them. On a full link that answer took ten seconds, in which the relay had stored some of them and discarded their copies on the caches.
It carried those again, found nothing, and replaced the report of a stored output by that of a lost one. The region's other relay could do the same, once the first had been silent for two leases.

**Fix.** The ledger, and not the leader's answer, says whether an output has yet to be carried. The copy on the caches stays until the leader has settled the attempt.

**Test.** `TestAnOutputThatWasStoredWhileTheLeaderAnsweredIsNotCarriedAgain` and `TestACarriedOutputStaysOnTheCachesUntilTheLeaderHasSettledIt`.

**Cost.** A copy takes its room for one more call to the leader. The bug cost only time.
