# 1467: a list of warm files waits for an origin that never had them

**Found by** an independent model tester of the fixes.

**How it showed.** Files of one origin had been read. They were added again from a list while an unrelated origin was down, and their jobs waited for it.

**Cause.** The second fix of 1101 takes any silent origin for one that may have a newer version.

**Still open.** That an origin lacked a file at the last add does not show that it lacks it now. If a new version has since been put there, the leader sees just the same, and going on would commit the old bytes. `datasets.TestAnOriginThatLackedAFileMayHaveItsNewVersion` has that case. Waiting is the lesser fault. An adler32 in the list, or a drain of the origin, avoids it.

**Test.** `known-issues/1467-warm-list-waits-for-stranger.py`, which is expected to fail.
