# A finished job ran on each pilot of a site that was cut off from the stores

**Found by** an independent model tester of the fixes.

**How it showed.** Nine attempts on eight pilots, each run to its end. With 52 pilots the job failed for good. It came with the fix of 714.

**Cause.** A commit anywhere in the grid lifted the bound of two moves, and the site's idle pilots, which probe no store, looked sound.

**Fix.** After two moves the job is offered only to sites that it may run at and where a job has committed since it got stuck. After ten it stays. Where only part of a site was cut off, that still allowed eleven runs, so a job that has moved now starts only once a store has answered its new pilot. Until then it counts as stuck, and moves on unrun.

**Test.** `TestAJobThatIsCutOffAgainMovesOnlyToASiteThatCommits`, `TestAJobThatHasMovedForStoresDoesNotRunWhereNoneAnswers`. The bound of ten has no test.

**Cost.** Those sites' pilots are enrolled afresh once for each new set of sites; not measured. One probe before a moved job starts, and a field that pilots of 0.5.0 ignore. The first move still gives up the first output. The moves still count among the 50 lost pilots.
