# With no leader, jobs with --reuse committed a revoked site's outputs

**Found by** an independent model tester of cut-off regions.

**How it showed.** Thirty of thirty jobs committed a faulty machine's results, long after its token was revoked.

**Cause.** Offers were checked when a ticket was built, and a ticket was fetched again only for a new signing key.

**Fix.** Tickets are fetched again whenever the revoked tokens or the keys change. For a revocation during a cut, the leader refuses a handout that was offered such work and has reused any or still runs, and the job does not go on from its handouts' saves.

**Test.** `TestAHandoutThatMayHaveReusedARevokedSitesWorkIsRefused`.

**Cost.** Each revocation has every relay fetch its stock again.
