# The removal of a matchmaker counted on one whose disk hung

**Found by** an independent model tester of the core.

**How it showed.** With one follower's disk hung, the removal of the other was not refused, and nothing committed afterwards.

**Cause.** The guard counted members that sent heartbeats, which need no disk.

**Fix.** The leader first logs an empty entry, and goes on only when enough of those that stay have written it. Looking at how far they have got would not do, since an idle grid logs nothing. After 15 s it refuses.

**Test.** `TestARemovalThatWouldRestOnAHungDiskIsRefused`.

**Cost.** One more round of the log for each removal.
