# Behind a gateway, a moved site's job is stopped by a restart of its relays

**Found by** an independent model tester of the fixes; the fix of 1404 is incomplete.

**How it showed.** A site was moved to another region, and its old region's relays were restarted one at a time. The running job was lost, and its pilot left.

**Cause.** The gateway keeps only the new region's relays. Its 403 is final, so the pilot takes it for a relay's refusal.

**Why it is open.** It was found in the round's last hour, and no fix was tried. The gateway would have to keep the old region's relays until its pilots have left.

**Test.** `known-issues/1565-moved-site-behind-gateway.py`, which is expected to fail.
