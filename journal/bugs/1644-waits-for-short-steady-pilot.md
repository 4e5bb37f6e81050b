# A long job waited for an idle steady pilot that ended too soon

**Found by** an independent model tester of the fixes.

**How it showed.** One steady pilot was busy for hours, and another idle with ten minutes left. A long job waited beside an idle reclaimable pilot, as in 0.5.0.

**Cause.** The expected wait counted all of a region's idle steady cores, whether or not the job could use them.

**Fix.** It leaves out those of idle pilots that lack the time, memory, disk, cores or tags, or serve another user.

**Test.** `TestAJobDoesNotWaitForIdleSteadyCoresThatItCannotUse`.

**Cost.** A look at each kind of idle pilot when such a job is reviewed; not measured. One recorded night, `rare-shape` with divisible jobs, went from 1.12 to 1.13 times its bound.
