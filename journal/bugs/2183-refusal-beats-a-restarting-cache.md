# 2183: one cache's refusal ended a read while its twin restarted

**Found by** an independent model tester of the fixes to storage and restore.

**How it showed.** One of two caches was two days ahead, and the other was away for 8 s. 12 of 12 jobs lost an attempt, though no try, to "the token has expired".

**Cause.** A refusal stands if no other cache serves the read in that round, even if one did not answer. The fix of 2010 left this.

**Fix.** The reader's own clock is a second witness. If by that clock the token has yet to expire, and some cache did not answer, the reader waits as it does when all are away. A token that has really expired is still refused at once.

**Test.** `cache.TestOneCachesRefusalEndsNoReadThatAnotherServes`.

**Cost.** While a cache is down, a reader whose token has a lifetime and was revoked is told so only after that wait. It gets no bytes meanwhile.
