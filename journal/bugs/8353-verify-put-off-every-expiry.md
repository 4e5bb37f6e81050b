# 8353: `verify` put off the expiry of every delivered task

**Found by** an independent model tester of the fix of 6603.

**How it showed.** With a regular `tess admin verify`, no delivered task ever expired.

**Cause.** A reading opens each delivery again, and a task gets its whole time whenever a delivery opens or ends.

**Fix.** A delivery that was done when a reading opened it leaves the time running. Its task still cannot expire until the reading has ended well.

**Test.** `queue.TestAReadingHoldsAnExpiryUpAndDoesNotPutItOff`.

**Cost.** One more field in the log, which only a gated command sets.
