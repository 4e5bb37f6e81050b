# 8200 and 8318: outputs expired though a failed task needed them

**Found by** an independent model tester of 0.9.0. **Fixed.**

**How it showed.** A waiting task was mended with `tess retry --send`, and failed in that retry. Its source, which had `--keep`, then expired, so it could never be run again.

**Cause.** The search for failed readers passed over a task with no failed or unended job of its own. Jobs that move to a retry are cancelled in the original.

**Fix.** A task with retries is judged by its whole status, which follows them. The tester of this fix showed the same for a task with failed jobs and one cancelled job (8318), so a cancelled task lets its sources go only if none of its jobs has failed.

**Tests.** `TestAFailedTaskKeepsItsInputsFromExpiring` and `TestACancelledJobDoesNotLetTheInputsOfFailedOnesExpire`.
