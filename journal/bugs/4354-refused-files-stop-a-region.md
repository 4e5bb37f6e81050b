# 4354: files that an archive refused stopped a region's other fetches

**Found by** an independent model tester of the clients and connectors, on a mock.

**How it showed.** An archive answered 403 for 150 files of one task. Another user's five sound files had not come after seven minutes, on an idle link.

**Cause.** An order that failed kept its place, so the first few had every turn. They also kept their share of the link in the planner's count.

**Fix.** After three failures an order goes to the back. If its origin has answered, it is also reported as delayed, like a file on tape, so it leaves the link and counts against its own user. The first half alone did not pass the tester's script.

**Test.** `TestFilesThatAnOriginPutsOffMakeWayForOthers`.

**Cost.** None.
