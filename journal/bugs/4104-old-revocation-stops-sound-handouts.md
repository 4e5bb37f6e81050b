# An earlier revocation stopped handouts that had reused nothing

**Found by** an independent model tester of the fixes for regions.

**How it showed.** Forty-eight steps that a sound machine had run and saved during a cut were run again.

**Cause.** The fix of [3210](3210-stock-reuses-a-revoked-site.md) judged a running handout by its job's plan, though its ticket had been renewed.

**Fix.** A handout's usage says whether its ticket offered nothing. Such a handout goes on, and its saves count.

**Test.** `TestAHandoutThatMayHaveReusedARevokedSitesWorkIsRefused`.

**Cost.** A new field. A running handout whose renewed ticket still offered other sites' work is stopped all the same.
