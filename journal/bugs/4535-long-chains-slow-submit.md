# `submit --after` took time for every task behind those that it named

**Found by** an independent model tester of the core.

**How it showed.** With about 170 tasks that each awaited all earlier ones, a submission took 1.7 s. The time grew with the cube of their number, and the limit is 1,000.

**Cause.** To learn whether a task was done, the leader worked out its whole status, which goes through all that it awaits.

**Fix.** It reads only the task's own counts.

The same tester saw `wait` go on at the end of a chain of 1,300 whose first task was cancelled. That far down a hold shows at the next sweep, by design, and in our run `wait` ended after 11 s.

**Test.** `TestNamingTheEndOfAChainDoesNotReadTheChain`.

**Cost.** None.
