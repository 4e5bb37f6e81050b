# The check passed with both copies at one site

**Found by** an independent model tester of the known limits.

**How it showed.** The other sites' stores were paused while 300 outputs committed. The check passed a second after they returned, and the loss of the one site took most of them.

**Cause.** The backlog counted only objects with one copy. A store also gave its last survey as current while it had objects yet to count, or when a peer had gone and come back under the same generation.

**Fix.** An entry of the backlog says what it lacks: a count, a second site or a second copy. Each fails the check. A peer's return after its grace starts a new survey, and no older one stands for it.

**Test.** `TestCopiesAtOneSiteAreReportedUntilAnotherSiteHasOne`.

**Cost.** The check waits for the copies to cross: 21 s in the tester's case, for 90 MB at 5 MB/s. A grid whose stores are all at one site still passes.
