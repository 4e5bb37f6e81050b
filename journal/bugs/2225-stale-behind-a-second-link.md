# A resent link still led to old files, through a second link

**Found by** an independent model tester of the fixes.

**How it showed.** With `cfg -> v2`, or a link inside `cfg`, `retry --send ana/sr` ran with the old cuts. And a new `__pycache__` there got it refused (2233).

**Cause.** The fix of 2141 compared names and files, and no link's end.

**Fix.** It follows every link, in the task's files and here, and compares what it finds. `__pycache__` does not count.

**Test.** `client.TestAResentLinkLeavesNothingStaleBehindAnother`, `TestAResentLinkLeavesNoFolderStale`.

**Cost.** None.
