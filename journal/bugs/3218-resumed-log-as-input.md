# A chained task took a resumed log for complete

**Found by** an independent model tester of the caches and of the manual's limits.

**How it showed.** A program with `--save-signal` had not flushed what it printed before its save. After a move, the next task counted 1,200 of 3,000 lines.

**Cause.** Such a log was marked for people, but a task that read it was not told. It may also repeat the lines just after a save.

**Fix.** A marked log is refused as an input or as a dataset's file, as a cut one is. The log itself cannot be mended: the missing lines were only in the program's memory.

**Test.** `TestAResumedLogIsNoInput`.

**Cost.** A chain that reads the logs of such programs stops if one of its jobs has moved.
