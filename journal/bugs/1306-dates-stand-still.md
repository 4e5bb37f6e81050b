# After most clocks have been ahead, dates stand still

**Found by** an independent model tester of the core.

**How it showed.** The matchmakers' clocks were 20 days ahead for seconds. Until that date every job had one instant as its times, and `tess usage` showed nothing.

**Cause.** Applied time never goes back.

**Why it is open.** No fix was built, for lack of time. A gated field in a batch could let a leader take applied time back once most voters' clocks agree. By the code that is not enough:
an account's day and the visits' week only rise, so usage would still be filed under the future day. Both must learn to go back, behind the same gate, without losing the days that are archived.

**Test.** `known-issues/1306-clocks-put-right.py`, which is expected to fail.
