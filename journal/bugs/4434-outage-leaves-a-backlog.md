# 4434: a short outage of an archive left a long backlog

**Found by** an independent model tester of the fixes to saves and dispatch.

**How it showed.** After 25 s of 503, a small task waited over 40 s behind another's files. On 0.7.0 it took 2 s.

**Cause.** With the first fix of [4354](4354-refused-files-stop-a-region.md), each failing order left the link's count, so the planner ordered more.

**Fix.** An order that its origin has put off no longer counts as delayed.

**Test.** The tester's script showed it. `TestFilesThatAnOriginPutsOffMakeWayForOthers` holds that rule.

**Cost.** None.
