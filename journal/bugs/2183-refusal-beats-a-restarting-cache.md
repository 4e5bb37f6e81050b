# 2183: one cache's refusal ends a read while its twin restarts (open)

**Found by** an independent model tester of the fixes to storage and restore.

**How it showed.** One of two caches was two days ahead, and the other was away for 8 s. 12 of 12 jobs lost an attempt, though no try, to "the token has expired".

**Cause.** A refusal stands if no other cache serves the read in that round, even if one did not answer. The fix of 2010 left this.

**Fix.** None was tried. A reader cannot tell this from a token that has really expired while a cache is down, which is likelier. Waiting would delay that refusal, and `cache.TestOneCachesRefusalEndsNoReadThatAnotherServes` asks for it.

**Test.** `known-issues/2183-refusal-beats-a-restarting-cache.py`.

**Cost.** None.
