# A job outlasts `max_wait` if its only machine has a dead mount

**Found by** an independent model tester of the fixes.

**How it showed.** The fix of 3515 ended the running attempt. The job was then given to the same pilot again and again, and outlasted ten times `max_wait`. The limit of 500 attempts should end it, which was not tried.

**Cause.** By reading, the queue counts a job's wait from its last attempt, even one that was the machine's fault and never started the program.

**Fix.** The leader fails a job once its attempts have all ended that way on one machine for `max_wait`, and gives the machine's fault as the reason. No logged command changes.
Keeping the queue's timer running would not do: the job is bound again at once, so a sweep seldom finds it waiting.

**Test.** `retry.TestAJobWhoseOnlyMachineNeverStartsItFailsAtMaxWait`. It replaces an expected failure that drove the queue without a leader. `TestTheLeaderFailsAJobThatItsOnlyMachineHasNotStartedForMaxWait` has the leader apply the rule.

**Cost.** The wait counts from the end of the first such attempt, which may itself have lasted `max_wait`. The time between two attempts counts for a quarter of `max_wait` at most, since the clock may have jumped.
