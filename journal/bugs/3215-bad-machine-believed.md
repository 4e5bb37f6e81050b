# After eight moves, a bad machine was believed

**Found by** an independent model tester of the caches and of the manual's limits.

**How it showed.** A job with `--skip-failed` had moved eight times to confirm bad steps. Its machine then lost a library, and 53 sound steps were left out.

**Cause.** To bound the moves, a machine on which one step had succeeded was believed about all later ones.

**Fix.** That rule is gone, in the leader and in the pilot. Each move confirms or finishes a step, so the steps bound the moves. I rejected confirming only rows of failures, since a machine may also fail single steps.

**Test.** `TestAStepIsLeftOutOnlyIfItHasFailedOnAnotherMachineToo`, and the story in `retry/testdata/program.txt`. Both demanded the old rule before.

**Cost.** A job moves once for each row of bad steps.
