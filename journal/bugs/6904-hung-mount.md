# 6904: one hung mount took all of an origin's turns

**Found by** an independent model tester. Three users waited for 1,000 files each on a hung mount, and a fourth got nothing from a sound disk.

**Cause.** All reads shared 2,048 turns. Listings took none, so they could reach Go's limit of 10,000 threads.

**Fix.** Every call takes a turn, and turns are shared out by path (`diskturns/shares.go`). A folder or file may hold seven eighths of what its siblings leave of their parent's share.
The table of mounts was not used: it misses links, automounts, and one hung server within a mount.

**Test.** `TestCallsThatHangBelowAFolderLeaveTurnsForAllOthers`.

**Cost.** There are 4,096 turns, of which a folder ten deep can have about 1,000. Five sibling folders that hang one after another, each with thousands of callers, still take nearly all of their parent's share.
