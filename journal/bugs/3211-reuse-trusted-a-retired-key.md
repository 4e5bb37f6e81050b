# `--reuse` trusted work that was done under a retired key

**Found by** an independent model tester of whole analyses.

**How it showed.** A site committed a wrong step. The admin retired the key of its token, and a new task still copied the step.

**Cause.** Only revoked tokens were distrusted.

**Fix.** A site's token whose key is retired counts as revoked, both when a task is planned and when a job is bound.

**Test.** `TestTheSitesOfARetiredKeyAreDistrusted`.

**Cost.** After a key is retired, the steps that were run under it are run once more. The leader reads the list of tokens for each batch that has offers, which is not measured.
