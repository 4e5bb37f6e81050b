# Two attempts' large saves kept most of a store

**Found by** an independent model tester of the fixes.

**How it showed.** A job that was reclaimed twice and then held left saves in 76% of two stores, and another user's output stalled.

**Cause.** The fix of [803](803-saves-refused.md) counted an earlier attempt's save as replaced, but that save was kept.

**Fix.** It is dropped once the later attempt's is stored, if large saves would otherwise pass their half of the room.

**Test.** `TestTwoAttemptsOutsizeSavesDoNotKeepOverHalfOfAStore`.

**Cost.** Such a job has no older save to fall back on.
