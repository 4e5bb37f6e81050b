# A pilot with a hung disk, or cut off from the stores, kept its jobs

**Found by** an independent model tester of half-dead nodes.

**How it showed.** One took half of a task and would have held the outputs for a week. The other kept its jobs running for ever. `grid --check` passed.

**Cause.** The pilot's loop touches neither, so it renewed its lease, and an upload frees its slot.

**Fix.** The pilot syncs a byte four times a lease, and probes the stores while an upload is slow. After about a lease with no answer it says so, and marks the attempts that are stuck. It then gets no work and is named as a problem. Two leases later those attempts become orphans, and end as the machine's fault when another pilot takes them. Finished jobs stay while the stores are down, and move only twice while nothing commits.

**Test.** `TestAPilotThatGetsNowhereIsNamedAndLosesItsJobAtNoCostInTries`, `TestAFinishedJobKeepsItsOutputWhileTheStoresAreDown`, `TestAJobStopsMovingAmongPilotsThatAreAllCutOff`, `TestADiskThatHangsForALeaseIsTroubleUntilItAnswers`, `TestSilentStoresAreTroubleUntilOneAnswersThoughNoUploadIsLeft`.

**Cost.** Two fields in the pilot's request, which old leaders ignore; pilots of 0.5.0 do not send them. No new job starts on a pilot while all stores are away. The probes are not measured.

**Uploads that never arrive.** A pilot that some store answered still counted as sound. Now six tries in a row that break, while probes are answered, count as silence. A refusal, such as for want of room, is an answer. The test is `TestUploadsThatKeepBreakingAreTroubleThoughTheStoresAnswerProbes`. Once its job has moved, such a pilot takes work again, and is rested as one that spoils jobs.
