# A pilot was forgotten when /tmp was cleaned

**Found by** an independent model tester of the fixes; the fix of 612 was incomplete.

**How it showed.** After `systemd-tmpfiles` had removed a pilot's link, a job on another pilot read its private job.

**Cause.** The link aged, and was made again only when its pilot planned a sandbox.

**Fix.** Each pilot renews the dates of all links every 10 minutes, and makes its own again within 2 s. `pilot --check` says when it cannot be listed.

Pilots that could not write in `/tmp` were not listed at all. They are now listed in `/dev/shm` too, and one that is in neither refuses a `--dir` inside its mounts. Pilots that share neither place are as those of different machines: see 612.

**Test.** `TestAnIdlePilotStaysListedWhenTmpIsCleaned`, `TestPilotsFindEachOtherWhileOnePlaceWorks`.

**Cost.** Six system calls every 2 s, and a second listing for each job.
