# After a cut on a thin link, a job started again without its saves

**Found by** the developers, in [a replay with links of 72 kB/s](../full-links.md#a-storm-of-handshakes).

**How it showed.** A job was bound elsewhere a second before its region's cut ended. That region's caches did not answer in time, so it started again, and lost 39 s.

**Cause.** A job that had given up waiting for its save never looked again.

**Fix.** That of [3610](3610-lead-lost-after-a-cut.md): it goes back to that save once the region is heard. The very run that showed this was not reproduced, since it rests on that one second.

**Test.** `TestAnAttemptThatGaveUpOnItsSaveIsStoppedWhenTheCachesAreBack`.

**Cost.** As for 3610.
