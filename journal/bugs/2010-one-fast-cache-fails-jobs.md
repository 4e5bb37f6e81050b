# 2010: one cache's refusal ended a read that its twin would have served

**Found by** an independent model tester of the core.

**How it showed.** One of two caches was two days ahead, and the site's token lasted one. 7 of 12 jobs failed with "the token has expired".

**Cause.** A reader took the first refusal of its token for final.

**Fix.** It asks the other caches. The refusal stands only if none of them serves the read.

**Test.** `cache.TestOneCachesRefusalEndsNoReadThatAnotherServes`.

**Cost.** A token that has really expired is shown to each of the region's caches.
