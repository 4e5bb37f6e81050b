# Beside a hung disk each job took 5 s and left processes behind

**Found by** an independent model tester of the fixes.

**How it showed.** A FUSE disk beside `--dir`, which no job used, hung. 5 of 20 empty jobs ended in 30 s, and the pilot of one slot had 13 processes.

**Cause.** Since the fix of 1987, a sandbox that showed such a disk served one job, because a pilot might have started there meanwhile. Each new one waited for the disk, and could not end.

**Fix.** It is used again, once its supervisor has covered whatever is new. A place whose disk it is still waiting for needs no second look.

**Test.** `TestASandboxIsUsedAgainBesideAHungDiskAndHidesNewPilots`.

**Cost.** None. A new sandbox, as for another user, still takes 5 s and leaves a process while the disk hangs (1982).
