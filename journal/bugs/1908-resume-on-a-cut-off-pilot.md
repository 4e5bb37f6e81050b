# A job started from nothing on a pilot that could not reach its save

**Found by** an independent model tester of the core.

**How it showed.** Both caches were up and a sound pilot was idle. The job waited for as long as its work had taken, and went on from tick 1 of 190.

**Cause.** A pilot took its own silence from the caches for the loss of the save.

**Fix.** A binding lists the caches and stores that the leader hears. A pilot that cannot reach one of them for five leases, when it may have a missing save, gives the job back as a fault of the grid, so the job avoids that machine. After three such attempts with no save between, the list is left out and the next waits and decides as before, since the job may have nowhere better to go.

**Test.** `TestAPilotThatIsCutOffTakesNoSaveForLost`, `TestAJobWhoseSaveIsOutOfReachIsGivenBack`, `TestAFewPilotsAfterEachSaveAreToldWhichServersAreUp`.

**Cost.** A field in the binding, which pilots of 0.5.0 ignore. Where no pilot reaches the save, the job starts afresh up to 15 leases later, plus its time in the queue. A cache that dies just as the job is bound costs one such attempt.
