# A job outlasts `max_wait` if its only machine has a dead mount

**Found by** an independent model tester of the fixes.

**How it showed.** The fix of 3515 ended the running attempt. The job was then given to the same pilot again and again, and outlasted ten times `max_wait`. The limit of 500 attempts should end it, which was not tried.

**Cause.** By reading, the queue counts a job's wait from its last attempt, even one that was the machine's fault and never started the program.

**Fix.** Open, and not attempted. The wait could be kept across such attempts, behind the release's gate.

**Test.** `TestAJobWhoseOnlyMachineNeverStartsIt`, expected to fail.

**Cost.** None.
