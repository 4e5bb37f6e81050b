# A pilot outlived its site's expired token

**Found by** an independent model tester of sites and logins.

**How it showed.** Seven leases after a token with a `--lifetime` had expired, its pilot ran a new job.

**Cause.** The session did not carry the token's end, and relays renew sessions.

**Fix.** The session carries it in a field that renewal leaves alone, and every check heeds it.

**Test.** `TestASessionCarriesTheEndOfItsSitesToken`, `TestARenewedSessionStillEndsWithItsSitesToken`.

**Cost.** One field in a session. Relays of 0.5.0 pass it on and do not heed it.
