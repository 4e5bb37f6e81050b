# 7001 and 7007: a destination that hung kept a store's turns and threads

**Found by** an independent model tester of the stores.

**How it showed.** One folder's file system was frozen. No output of a region then got its copy at the centre, or reached a sound destination (7001). The store's threads grew from 71 to 327 in 105 s (7007).

**Cause.** A write to a disk that hangs does not end with its context. It kept its turn on the region's link, where all transfers waited in one line, and its thread. The leader gave the order up and sent another, so both added up.

**Fix.** Each destination is a party on a link, as the store's own copies are, and each party is sure of an even share of the turns. A turn ends with its order's context.
A destination has room for twice its `transfers`, counting the orders that were given up and have not returned. Further orders fail with "earlier writes hang". Reads of a folder take the turns of `diskturns`, as those of an origin do.

Ending the turn with its context was not enough by itself, since the next order takes the turn and hangs for a lease again. Giving up a turn that moves no bytes would not cover a destination that crawls.

**Tests.** `crossing.TestAPartyThatHangsHoldsOnlyItsShareAndOnlyUntilItIsGivenUp` and `courier.TestOrdersThatHangKeepOnlySoManyThreadsAndHoldUpNoOtherDestination`. In the case that showed 7007, the threads now stay at 135.

**Cost.** A thin link carries one transfer of each party at least, where it carried one in all. When a party joins, the link is overfull until the others' transfers end.
The bound was at first the whole destination's, which caused [8860 and 8861](8860-8861-one-hung-file-took-a-destination.md).
