# The check passed while nobody could reach a region's relays

**Found by** an independent model tester of the operators' tools.

**How it showed.** All of a region's relays, or its caches, had a wrong `--advertise`. The region ran nothing, and the check said ok.

**Cause.** The leader cannot call regional servers, and believed their reports.

**Fix.** Such a server tries its own address until somebody calls it there. If that is refused, it says so, and the check fails once that holds for all of its kind in the region. A call that is only dropped does not count, since many networks drop one to a machine's own public address. So a firewall that drops packets still goes unnoticed.

**Test.** `TestTheCheckFailsOnceNoRelayOfARegionCanBeReached`. `TestTheCheckFailsIfCallsToARegionsRelaysAreDropped` is expected to fail.

**Cost.** One connection at each start, and a field in the status.
