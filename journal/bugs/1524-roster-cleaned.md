# A pilot was forgotten when /tmp was cleaned

**Found by** an independent model tester of the fixes; the fix of 612 was incomplete.

**How it showed.** After `systemd-tmpfiles` had removed a pilot's link, a job on another pilot read its private job.

**Cause.** The link aged, and was made again only when its pilot planned a sandbox.

**Fix.** Each pilot renews the dates of all links every 10 minutes, and makes its own again within 2 s. `pilot --check` says when it cannot be listed.

**Still open.** Pilots that cannot write in `/tmp` do not find each other, like those with different ones. The attempt that needed no list failed (see 612), and refusing to start would stop lone pilots in read-only containers.

**Test.** `TestAnIdlePilotStaysListedWhenTmpIsCleaned`. `known-issues/1524-read-only-tmp.py` is expected to fail.

**Cost.** Three system calls every 2 s.
