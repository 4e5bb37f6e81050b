# Pilots of a moved or removed site dropped their jobs

**Found by** an independent model tester of the fixes.

**How it showed.** The only relay was away for less than a lease. The moved site's pilot stopped its job, and the removed site's exited.

**Cause.** The pilot asked for a new session, and took another region or a refusal as its end.

**Fix.** A pilot that has jobs keeps its session and its relays, until a relay refuses it or it has heard no leader for 60 leases. The leader answers a removed site with `not_found`, which tells it from a revoked token.

**Test.** `TestABusyPilotKeepsItsSessionWhenItsSiteIsMovedOrRemoved`.

**Cost.** If the old region's relays are gone for good, such a pilot stays for 60 leases.
