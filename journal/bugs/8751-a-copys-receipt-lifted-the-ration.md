# 8751: one store's receipt freed a refused upload of the other's ration

**Found by** CI. `TestAFirstWaveOfLargeOutputsLeavesRoomForOtherUsers` failed, and then did so in about one run of four, where the build before [6106](6106-parked-outputs-crossed-twice.md)'s fix passed 49 of 49. No release had it.

**How it showed.** Three users' large outputs took the stores' last room, and another user's small ones were refused.

**Cause.** The fix of 6106 had a store forget an upload's owner whenever it gave a receipt for a copy. But a store that refuses an upload has already passed it on, and the other gives its receipt all the same. That one then repaired the object as nobody's, which no ration limits.

**Fix.** That line is gone. Only an upload that has all its receipts loses its owner, as before.

**Test.** `TestASurveyDoesNotCopyWhatTheRationHasRefused` now sends the refused upload to both stores, and fails every time with that line. The wave's test is unchanged.

**Cost.** None that we saw. Parked outputs still cross the link once in their test.
