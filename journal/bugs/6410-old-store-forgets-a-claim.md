# A deposed leader could confirm on a store that had forgotten its successor

**Found by** [the model](../history-on-proof.md), on its first run. It has not been shown on real processes.

**How it showed.** A leader commits an entry, sends it to one store, and is paused. A new era begins without the entry, and claims the other two. One of those loses its disk. The old leader wakes, claims it, and tells its user of the entry.

**Cause.** A claim is a promise on a disk, and an old disk forgets it. A leader sent entries without asking whether it still led.

**Fix.** A leader counts on a store's process only after a majority has confirmed, since that process began, that it leads. A claim also fails if the store has restarted since it was looked at.

**Tests.** `TestTheModelFindsTheBugsOfRelease09`, `TestADeposedLeaderCountsOnNoStore` and `TestAChainIsCurrentOnlyInTheLifeAndGroupThatWasVouchedFor`.

**Cost.** One round of heartbeats for each claim, beside the store's sync.
