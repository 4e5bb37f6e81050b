# One matchmaker whose log could not be written stopped the grid

**Found by** an independent model tester of the core.

**How it showed.** The leader's stderr lay on its disk, which hung. The others elected a leader, but every server stayed with the old one, and nothing committed.

**Cause.** The member logged under its lock, so all its handlers waited. It still answered pings, and callers left a member only when its connection failed.

**Fix.** A server waits at most 100 ms for its log. Later lines are held, up to 1 MiB, and then counted and dropped. A caller also turns to the next member when a call has used up its time, whatever the cause, and `admin quorum` gives each member 15 s.
A wholly asynchronous log was rejected, since it loses the last lines before a crash.

**Test.** `TestALogThatHangsIsWaitedForOnce` and `TestAMemberThatAnswersOnlyPingsIsLeft`.

**Cost.** A goroutine for each line. Lines are lost while the log hangs for long.
