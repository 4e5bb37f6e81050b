# A panic left the leader with no dispatcher

**Found by** an independent model tester of the guards between users.

**How it showed.** After a job of 8,200 files of 1 PiB, no job was bound, nothing was logged, and restarts did not help.

**Cause.** The sum of the sizes overflowed and was used as an index. The panic then stopped in a deferred wait for the leader's other loops. The timers, caches, checkpoint servers and pilots had the same wait.

**Fix.** The dispatcher recovers, logs the stack, starts again from the log and fails `grid --check`. Other loops take the process with them, and a member whose loop outlasts its leadership by 30 s starts again. A job of over 8 PiB is refused, or fails if it is logged already. A dataset of 8 EiB or more, whose size wrapped round, is refused too.

**Test.** `TestAfterAPanicTheDispatcherStartsAgainAndSaysSo`, `TestALoggedJobWhoseSizesOverflowFailsAlone`, `TestAJobWhoseSizesAddUpToTooMuchIsRefused`, `TestADatasetsSizeNeverWrapsRound`, `TestALoopThatOutlivesItsLeadershipIsAnError`.

**Cost.** None.
