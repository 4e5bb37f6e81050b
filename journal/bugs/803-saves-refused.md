# A save that was large, or met a full cache, was never kept

**Found by** an independent model tester of the known limits.
**How it showed.** With 64 MB caches, a job with a 10 MB state resumed at its start after a reclaim with notice. So did jobs whose caches were full of live or cancelled jobs' saves.
**Cause.** Only caches took saves.
**Fix.** A save that no cache takes goes to two stores, and is deleted there when its job commits. An attempt that follows one which went on unsaved is placed as a job that cannot save.
**Test.** `TestASaveThatNoCacheTakesGoesToTheStoresUntilItsJobEnds`.
**Cost.** Such saves cross the link twice at every interval, outside the 3% for spare copies. Not measured.
**Later.** A job whose save was over a twentieth of every store stayed on its reclaimable machine, and only `tess why TASK.JOB` said so. If it would be kept to steady machines as one that cannot save, it is now stopped at that first save and waits for one. `status` and `why TASK` count such jobs (`TestALongJobWhoseSavesAreTooLargeLeavesAReclaimableMachineAndSaysSo`). That costs it one interval, and the wait.
**Last.** Such a save now borrows from a store's free room, beside the other saves' share (`TestAnOutsizeSaveBorrowsSpareRoomAndLeavesOthersTheirs`). On an empty store that moves the limit from 5% to 22%. Outputs keep half of what was free, and a save that was kept is not dropped for them. The case resumes at the tick that it had reached.
**Then.** The room for a save's successor had been taken out of the saves' half, and a disk's free room counted each save twice. The successor now borrows the other half while it arrives, which moves the limit to 45% (`TestASaveOfTwoFifthsOfAStoreIsKeptAndReplaced`).
Two larger saves do not fit beside the store's last tenth, so one could be replaced only by deleting it first. Those are the saves that P6 calls too large for any server.
