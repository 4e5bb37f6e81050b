# 4354: files that an archive refused stopped a region's other fetches

**Found by** an independent model tester of the clients and connectors, on a mock.

**How it showed.** An archive answered 403 for 150 files of one task. Another user's five sound files had not come after seven minutes, on an idle link.

**Cause.** An order that failed kept its place, so the first few had every turn. They also kept their share of the link, and their room in the caches.

**Fix.** After three failures an order goes to the back. If its origin has answered, the planner takes it off the link. Two such orders stay, so that `why` can give the cause. The rest are withdrawn, and rest for a quarter of a lease.
The first half alone did not pass the tester's script. Reporting such files as delayed, like those on tape, did pass it, but left [4432](4432-refused-files-keep-room.md), and caused [4433](4433-refused-file-starves-its-user.md) and [4434](4434-outage-leaves-a-backlog.md).

**Test.** `TestFilesThatAnOriginPutsOffMakeWayForOthers` and `TestFilesThatAnOriginPutsOffKeepNoRoomAndHoldUpNobody`.

**Cost.** After an archive's outage, some files wait up to 15 s more. Caches' reports have a new field.
