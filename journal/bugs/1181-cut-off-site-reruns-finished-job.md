# A finished job ran on each pilot of a site that was cut off from the stores

**Found by** an independent model tester of the fixes.

**How it showed.** Nine attempts on eight pilots, each run to its end. With 52 pilots the job failed for good. It came with the fix of 714.

**Cause.** A commit anywhere in the grid lifted the bound of two moves, and the site's idle pilots, which probe no store, looked sound.

**Fix.** After two moves the job is offered only to sites that it may run at and where a job has committed since it got stuck. After ten it stays, and keeps its output.

**Test.** `TestAJobThatIsCutOffAgainMovesOnlyToASiteThatCommits`. The bound of ten has no test.

**Cost.** Those sites' pilots are enrolled afresh once for each new set of sites; not measured. Where only part of a site is cut off, a job may still run up to eleven times, and then waits for the link. The moves still count among the 50 lost pilots.
