# 715: a job visited every host of a site that could not reach its caches

**Found by** an independent model tester of half-dead nodes.

**How it showed.** A sound job failed after 50 attempts at one site, and never tried an idle region.

**Cause.** A job left a site only when it had tried all its hosts.

**Fix.** After three failures at a site, a job prefers any other site that fits it.

**Test.** `schedule.TestAJobThatKeepsFailingAtASiteTriesAnother`.

**Cost.** Such a job may wait for a busy site while hosts of the first are idle, for up to 240 leases.
