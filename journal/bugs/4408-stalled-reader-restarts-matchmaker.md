# A client that stopped reading made a former leader restart

**Found by** an independent model tester of the fixes to restores.

**How it showed.** It held an answer from the rebuilt state. The matchmaker restarted 30 s after it had lost the lead.

**Cause.** Since the fix of [2392](2392-new-leader-refuses-reads.md), the end of a leadership waited until all had released that state.

**Fix.** It no longer waits. Each such state has a folder of its own, which goes with its last reader.

**Test.** `TestAStalledReaderDoesNotProlongALeadership`.

**Cost.** None.
