# 4321: a task that took over 30 s to plan could not be submitted

**Found by** an independent model tester of the core.

**How it showed.** Submitting 10 million jobs with inputs said that the grid was unreachable.

**Cause.** A call had 30 s, and more only for its own bytes.

**Fix.** A submission, a dry run, a merge and a retry have 20 minutes. A grid that is down or has no stores still says so in about 30 s.

**Test.** `TestTheLeaderHasTimeToPlanALargeTask`.

**Cost.** A leader that answers pings and hangs in planning keeps such a caller for that long.
