# A site cache stayed in its old region

**Found by** an independent model tester of the operator's tools.

**How it showed.** `admin apply` moved a site to another region. Its pilots passed its site cache by, which needed two restarts.

**Cause.** The cache's entry took its site's region only when it joined, and the process kept the region that it had started with.

**Fix.** `apply` moves the entry with the site, and the cache then starts again by itself, as for [4040](4040-moved-store-keeps-site.md).

**Test.** `TestASiteCacheMovesWithItsSite`.

**Cost.** Reads pass the cache by while it restarts.
