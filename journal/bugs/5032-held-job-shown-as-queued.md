# A held job was shown as queued

**Found by** an independent model tester's record of what clients saw, on this release and on 0.8.

**How it showed.** After an acknowledged `tess hold` of a merge, its upper jobs were listed as `queued`, with no reason, and `--state held` left them out. None of them ran.
It showed only if the hold came while a merge of several levels was under way, which is why it looked like a race.

**Cause.** A job that waits for other jobs stays blocked in the log, and is held when its turn comes. The list showed that only for a task that waits for other tasks.

**Fix.** Any blocked job that is under a hold is listed as held, with the reason. A held task counts them so too. The log is unchanged.

**Test.** `TestAHeldJobIsShownAsHeldThoughItWaitsForOthersToo`.
