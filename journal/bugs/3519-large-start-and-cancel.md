# 3519: a start too large for the log was tried for ever, and a large cancel could be refused for load

**Found by** an independent model tester of the matchmakers, by reading.

**How it showed.** Each test below reproduces one half.

**Cause.** A refusal failed a chained task only if it came while the task was planned, and not while it was logged. Any request of over 16 KiB went through admission control.

**Fix.** A refusal at any point of a start fails the task with its cause. Sixteen actions at a time, of up to 2 MiB, pass whatever the load.

**Test.** `TestAStartThatIsTooLargeForTheLogFailsItsTask` and `TestAFloodIsBoundedLeavesNoBodyUnreadAndLetsOthersPass`.

**Cost.** At most 32 MiB of requests beside the budget.
