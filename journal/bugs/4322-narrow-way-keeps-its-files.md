# A cache that lost its large packets kept its files

**Found by** an independent model tester of the core.

**How it showed.** One of two caches lost its full-sized packets, as with a wrong MTU. 11 of 24 jobs never got their input. With that cache cut off altogether, all committed.

**Cause.** A failed read from a file's owner only brought the next probe forward. That was small, so it was answered, and ended the doubt.

**Fix.** While a peer is in doubt, probes ask it for an answer of 10 kB. One that cannot send that is taken over like a dead one.

**Test.** `TestACacheThatLosesItsLargePacketsIsTakenOver`.

**Cost.** 10 kB after each failed read. A cache of 0.7.0 does not pad its answers. The check does not name the cache, since another has taken its place; that one's log does.
