# 6201 and 5762: one figure hung the leader, and nobody took over

**Found by** an independent model tester, in a review of the design. 5762 is what [an earlier fix](5762-matcher-never-returns.md) left. **Fixed.**

**How it showed.** A pilot reported a lost attempt with an absurd run time. The leader's loop never returned, and took 120 MB a second. No job started, and the other matchmakers kept their leader.

**Cause.** The clerk of hours makes a record for each day that lost work spans. The queue guarded two of a pilot's figures, and nothing guarded the rest. Heartbeats do not pass through the loop, so a leader whose loop hangs looks sound.

**Fix.** `api/figures.go` is one gate for all that a pilot says, before the loop sees it. A time that is negative, no number, or a year or more counts as 0, as the queue already had it. Bytes are held between 0 and a pebibyte.
The loop also numbers its turns. If a matchmaker sees the same turn sixty times, a second apart, it logs its goroutines and starts again, and another leads. Looks are counted, so a frozen process blames nobody.

A status that fails because of the records themselves used to stop every member that applied a sweep, and every other task's timers. Such a task now goes on waiting.

**What was not built.** Half a lease was proposed as the limit. A new leader's first turn takes seconds at a million pilots, and ending it for slowness sets its successor the same work.
Applying a command is not watched: every member runs the same command, so a restart only begins it again. If a hang's cause is in the log, each leader hangs for a minute in turn. Users' calls work meanwhile, so the task can be cancelled, but nothing names it.

**Tests.** `TestEveryFigureOfAPilotIsBounded` walks the request's description, so it fails for a new field that the gate lacks. `TestAPilotsSoundFiguresStayAsTheyAre`, `TestATurnThatNeverEndsIsAnError`, `TestTheLoopTellsWhichTurnItIsIn` and `TestATaskWhoseStatusCannotBeReadStopsNoSweep`.
No test hangs a whole matchmaker, since no known input does that now.

**Cost.** A job that has computed for a year reports no time. A grid stands still for a minute before the restart.
