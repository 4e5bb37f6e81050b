# With one store up, a new leader answered no reads

**Found by** a model's check of the promises under faults.

**How it showed.** Users could read the last confirmed state only until the leader changed.

**Cause.** A new leader has applied entries that were never told, and knew neither how far the last one had told nor what the state was then.

**Fix.** A leader whose stores fail logs how far two of them have got, and tells no more until it has logged the end of that pause. Its successor replays a store's copy of the log up to there, and reads from that. While the stores have every entry nothing is logged, since that would itself stop the other kinds of read. The successor then learns from a store that two had them all.

Reading the live state was rejected: it can show a commit that a restore would forget.

A busy leader may die with the second store, and log nothing. Its successor then builds the last state that the remaining store knew to be on two, and answers any read whose records no earlier leader has [written since](4850-undone-change-passes-as-unchanged.md). So earlier tasks can be seen and fetched.

Reads still wait in three cases, in which nothing that runs has the answer:

- The read touches what such a leader changed last, as a list of tasks may. That entry may have been told, and must then be shown, or may be on one store, and must not.
- The remaining store is not one of the three that keep the log.
- One or two matchmakers have restarted, and the silent stores could show that their disks are old.

**Test.** `TestOutputsAreReadAfterABusyLeaderHasDiedWithTheSecondStore`, `TestANewLeaderAnswersReadsWithOneStoreUp` and `TestALeaderThatHasLoggedAPauseTellsNoMoreUntilItHasTakenThatBack`. `TestSeedsWithPauses` checks in the simulation that such a read has all that was told, and that every restore has all that it showed. Its seed 870 showed that a leader must go by what it has proposed, and not only by what it has seen applied. `TestAStoreThatIsDownIsRemovedOnlyOnceItsOutputsHaveTwoCopies` has its first form again. `TestASoleMatchmakerAnswersReadsAfterARestartWithOneStoreUp` is expected to fail.

**Cost.** A new logged command, once every matchmaker is upgraded. The end of such an outage takes one more round of the log. The new leader holds a second state meanwhile, on its disk and in memory. Not measured.

**In release 0.9** [a rule](../log-rule.md) has replaced what is described here.
