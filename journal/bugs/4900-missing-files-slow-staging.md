# Missing files slowed a region's staging to one file a second

**Found by** an independent model tester of the fixes to caches. The fix of 4621 caused it.

**How it showed.** While one task read 300 files that had left the archive, another user's task of 3 s had finished 27 of 100 jobs after 31 s.

**Cause.** Each verdict waited out the report that the leader was holding, for up to a second. The leader counted that as time on the link, so the measured rate fell and it ordered ever fewer files.

**Fix.** Whoever needs a fresh directory cuts the held report short, and the next is answered at once. That one is never cut short, so reports still arrive.

**Test.** `TestWhoeverNeedsAFreshDirectoryEndsTheHeldCallAndNoOther`, and the tester's script on real processes.

**Cost.** While files are found missing, a cache reports once for each round trip.
