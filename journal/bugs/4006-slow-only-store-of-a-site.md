# One site's only store, when slow, stopped all commits

**Found by** an independent model tester of the core.

**How it showed.** Three central stores stood at two sites, and the way to the lone one fell to 50 kB/s. Of 16 jobs, one committed in a minute. With that store killed, all did in a second.

**Cause.** A second copy was raced only against stores at other sites. A neighbour was used only after a failure.

**Fix.** Where a neighbour may stand in for dead sites, it also does when a transfer waits and all other sites together take under 1 MiB/s. Letting it into the race was rejected: it would win against any busy link, and put both copies of ordinary outputs at one site.

**Test.** `TestTwoStoresOfOneSiteCommitWhileTheOtherSiteCrawls`.

**Cost.** Such outputs are at one site until the slow store has caught up, as when it is dead, and the check says so. A store that is slow but takes over 1 MiB/s still sets the pace.
