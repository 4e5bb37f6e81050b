# Gathering room for one job stopped a region's other jobs

**Found by** an independent model tester of the scheduler's three rules.

**How it showed** A job of an hour read 56 MB through a cache of 128 MB, and one of 24 MB waited for room. Another user's six jobs of an hour, which read 1 kB each, did not start beside seven idle slots. Release 0.9.0 started them.

**Cause** The fix of 7309 held back every smaller job that would not end before the room was made, however little it read.

**Fix** Such jobs start while their inputs together are under an eighth of the room that is being gathered.

**Test** `TestGatheringRoomForALargeJobLetsInAFewWithLittleInput`.

**Cost** The large job may wait for that eighth too. Jobs past the eighth still wait beside idle slots until it starts.
Two older bugs were found with it, and no fix was tried: one job that overdraws a cache keeps all others out (8453), and waiting jobs' inputs take a whole link on a full grid (8454).

**What the next tester found.** The changes for 8450 and 8455 brought back a route to 7309 on a full grid (8591): the job that is let past takes the only free slot, the gathering lapses, and the same eighth is lent again. Resetting `PinLent` only when another job begins to gather passed the tester's script once, and has not been tried further. They also let wide jobs of high priority wait behind their owner's narrow jobs that are tied to a region (8590). Both are open; the changes stay, since 8450 starved other users.
