# With `--skip-failed`, a failing program that saves stood still

**Found by** an independent model tester of the fixes, in one task of 1,131 in a checked record.

**How it showed.** A `--checkpoint` step failed late in an interval, on its job's last try. Its next run was stopped for good, while `why` said that it computed.

**Cause.** The fix of 3321 runs such a step again in place. It took back the failed run's time and output, but not its position. The next run so began ahead of the stored save, and waited for a save that nobody was making.

**Fix.** A restart point has its position, and the run goes back to that.

**Test.** `job.TestAFailedStepRunsAgainFromThePositionOfItsSave`.

**Cost.** None.
