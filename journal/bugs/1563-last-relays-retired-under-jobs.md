# A region's last relays could be retired under running jobs

**Found by** an independent model tester of the fixes; the fix of 1363 is incomplete.

**How it showed.** A site was drained or moved (`HOW=move`), and its region's relays were then drained and removed. Every check passed, and the running job was lost and ran again.

**Cause.** `matchmaker/check.go` skipped a draining site though it was busy, and looked for a moved site's relays in its new region.

**Fix.** The dispatcher counts each site's busy pilots by the region that they came through. The check fails while such a region's relays all drain.

**Test.** `TestASiteThatLendsNeedsACacheAndARelayThatStays`, `TestBusyPilotsAreCountedByTheRegionThatTheyCameThrough`.

**Cost.** One field in a site's state.
