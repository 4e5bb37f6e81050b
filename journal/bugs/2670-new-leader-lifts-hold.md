# A new leader let a held user start jobs

**Found by** a test on a busy machine. An independent model reviewer of the design found the likely cause.

**How it showed.** After a change of leader, a user who was held for lack of room once started 16 jobs.

**Cause.** The size of a user's outputs was only in memory. A member that had restarted knew none, and so set no limit. A leader also took the room as ample if it had heard too few stores for a lease. The first sighting was not reproduced.

**Fix.** The size is taken from the user's newest tasks and open ones when the state is opened. The newest alone was tried first, but a small task then lifted the limit (`TestASmallTaskBeforeARestartLiftsNoRation`). A leader binds nothing until it has heard two stores.

**Test.** `TestAUsersRationOutlastsTheirTasksAndARestart` shows the first cause. The second has no test.

**Cost.** A start reads up to 100 tasks' records for each user who stores something.
