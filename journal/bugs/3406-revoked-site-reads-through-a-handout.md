# A revoked site read on through a job that a relay had started

**Found by** an independent model tester of cut-off regions.

**How it showed.** Ten leases after the revocation, caches still served the site new bytes.

**Cause.** A ticket is signed before anybody knows its pilot, so its capabilities ended only with the relay's token.

**Fix.** The relay lends each capability to the pilot's token: it appends the token's id and signs that with the old signature, which it leaves out. That needs no key, and the pilot cannot undo it. Servers refuse the capability once either token is revoked.
Letting it end only with the site's token would also end bug 2500, but a revoked relay could then lend its tickets to any name for ever.

**Test.** `TestAHandoutsCapabilitiesEndWithItsSitesToken`.

**Cost.** A new form of capability. The leader asks for it only while it knows of no cache, origin or store that is too old for it.
