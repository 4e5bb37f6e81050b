# Behind a gateway, a moved site's job was stopped by a restart of its relays

**Found by** an independent model tester of the fixes; the fix of 1404 is incomplete.

**How it showed.** A site was moved to another region, and its old region's relays were restarted one at a time. The running job was lost, and its pilot left.

**Cause.** The gateway kept only the new region's relays. Its 403 is final, so the pilot took it for a relay's refusal.

**Fix.** A gateway asks for every region's relays, as it does for caches. So it has nothing to remember across a restart.

**Test.** `TestAGatewayReachesTheRelaysOfARegionThatItsSiteMayHaveLeft`.

**Cost.** One optional field. Workers can connect to other regions' relays, which still want a session.
