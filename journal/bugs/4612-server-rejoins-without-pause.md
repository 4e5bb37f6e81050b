# Servers rejoin without a pause under a leader whose clock is over 30 days behind

**Found by** an independent model tester, beside bug 4627.

**How it showed.** With the leader 35 days behind, a `key rotate` left it at 84% of a core on an idle grid.

**Cause.** Each certificate that it issued was already due for renewal. So a server joined again at once, and never reported.

**Fix.** A server whose new certificate is still due reports, and waits for the answer, before it joins again.

**Test.** `TestAServerReportsThoughEachNewCertificateIsDueForRenewal`.

**Cost.** None. Until the clock is set right, each report comes with one join.
