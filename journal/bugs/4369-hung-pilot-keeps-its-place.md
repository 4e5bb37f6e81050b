# A pilot that hung after joining kept its place

**Found by** an independent model tester of logins and factories.

**How it showed.** With no `pilot.time`, a frozen pilot filled its site for ever, and nothing said so.

**Cause.** No rule covered a pilot that had joined and no longer held a lease.

**Fix.** The factory reports a site that such pilots have filled for `join_within`, and stops them after nine hours. We rejected stopping them at `join_within`, since a pilot that is only cut off is promised time to deliver its results.

**What stays open.** It keeps its place for those nine hours, which start again if the factory restarts.

**Test.** `TestAPilotThatHangsIsReportedAndInTheEndStopped`.

**Cost.** None in speed or format.
