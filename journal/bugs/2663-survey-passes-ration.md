# A survey's repairs took a store's last room

**Found by** a test that failed now and then, and was then eased.

**How it showed.** A first wave of large outputs left no room for a small user.

**Cause.** An upload that the second store's ration had refused was a single copy on the first. A survey repaired it without its owner's name, and wiped that name from the backlog.

**Fix.** Its repair is rationed, by a survey too, until the upload has its receipts. A store that restarts forgets the name. So before a repair uses a reserve, it asks the leader whether the attempt has reported that object. With no answer it goes ahead.

**Test.** `TestASurveyDoesNotCopyWhatTheRationHasRefused`, `TestASurveyAfterARestartDoesNotCopyWhatTheRationHasRefused`. `TestAFirstWaveOfLargeOutputsLeavesRoomForOtherUsers` has its first form again.

**Cost.** One call to the leader for each repair into a reserve. Not measured.
