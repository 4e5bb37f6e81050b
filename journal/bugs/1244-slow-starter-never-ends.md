# A `--save-signal` program that was slow to start and to save never ended

**Found by** an independent model tester of the fixes. The fix of 1040 caused it.

**How it showed.** With a start-up of 5 s, saves every 4 s and 2 s to send one, the program did one event for each restart.

**Cause.** Start-up counted towards the interval. The signal came during it, the program saved after its first event, was stopped for that save, and started again.

**Fix.** After such a restart the program is signalled as soon as it listens, and the interval stands still until it answers, at most for as long as it first took to start and save. That save is not sent. Simply lengthening the interval was rejected: a quick starter would get two intervals ahead.

**Test.** `TestASlowStarterWorksForAnIntervalBetweenRestarts`.

**Cost.** One more write of the state for each restart. The program still restarts at every slow save, but after an interval of work. One that ignores the extra signal can get further ahead, by up to that bound.

**Still open.** A program that answers from its handler while it is still starting hides its start-up. If that takes an interval and every save stops it for a second, it still gets nowhere, until `--save-every` is raised. Doubling the interval at each such restart would end it, and would lift the limit on lost work; it was not tried.
