# A held user filled every slot by submitting again

**Found by** an independent model tester of the stores.

**How it showed.** A user who was held for lack of room cancelled the task and submitted another. 16 jobs started.

**Cause.** Only users with open jobs had a limit, and a new task was bound before the next sweep.

**Fix.** Every user who stores something has a limit.

**Test.** `TestAUsersRationOutlastsTheirTasksAndARestart`.

**Cost.** A sweep goes through all such users. Not measured.
