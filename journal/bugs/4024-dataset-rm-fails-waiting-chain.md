# 4024: Removing a second input failed a waiting task for good

**Found by** an independent model tester of the clients.

**How it showed.** `dataset rm` passed, and the chained task failed when it started.

**Cause.** The start lists the dataset again, and the removal had dropped its list.

**Fix.** The removal is refused while a waiting task names that version, as it is for an upload.

**Test.** `TestASecondInputKeepsItsVersion`

**Cost.** Another user's waiting task can put off a removal. A submission that crosses the removal can still fail at its start.
