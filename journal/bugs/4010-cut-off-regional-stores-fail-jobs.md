# Regional stores that lost their way to the centre made sound jobs fail

**Found by** an independent model tester of the core.

**How it showed.** A region's two stores were cut off from the centre, while its relay and pilots reached everything. All 8 `echo` jobs failed after about 500 attempts, beside three sound central stores. With those two stores killed, all committed at once.

**Cause.** Pilots try their region's stores first, and those gave receipts. The leader could not confirm them, and nothing told the pilots to store elsewhere.

**Fix.** While the leader hears a region, misses two of its stores and hears fewer than two, it tells that region's pilots to send outputs to the centre. A pilot forgets that when no leader answers, so a region that is wholly cut off uses its own stores.

**Test.** `TestPilotsPassOverStoresThatTheLeaderDoesNotHear`, `TestAnOutputPassesOverTheRegionsStoresWhileTheLeaderSaysSo`.

**Cost.** One new field in a pilot's request and one in its answer. A job that stores its output before the leader misses the stores runs once more, as it would if both had died. Pilots of 0.7.0 are not told.
