# The check passed without a region's last relay or cache

**Found by** an independent model tester of the operator's tools.

**How it showed.** The last one was drained and removed by the guide. The region ran nothing, and every check said ok.

**Cause.** The check looked only at listed servers that were down.

**Fix.** It fails while a site that is not draining has pilots, and its region has no cache, or no relay that is staying. Pilots with no relay are known by their requests for a session. A last cache may still be drained, since that is how it hands over its saves; the check fails once it is removed.

**Test.** `TestASiteThatLendsNeedsACacheAndARelayThatStays`, `TestPilotsWithNoRelayAreATrouble`.

**Cost.** To retire a region's last relay, drain its sites first.
