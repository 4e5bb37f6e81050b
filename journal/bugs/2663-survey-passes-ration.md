# A survey's repairs took a store's last room

**Found by** a test that failed now and then, and was then eased.

**How it showed.** A first wave of large outputs left no room for a small user.

**Cause.** An upload that the second store's ration had refused was a single copy on the first. A survey repaired it without its owner's name, and wiped that name from the backlog.

**Fix.** Its repair is rationed, by a survey too, until the upload has its receipts. A store that restarts forgets the name, and may then repair those few uploads unrationed.

**Test.** `TestASurveyDoesNotCopyWhatTheRationHasRefused`. `TestAFirstWaveOfLargeOutputsLeavesRoomForOtherUsers` has its first form again.

**Cost.** None.
