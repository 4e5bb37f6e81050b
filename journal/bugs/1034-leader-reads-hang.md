# A leader whose reads hung kept office

**Found by** independent model testers of the core and of the operator's tools.

**How it showed.** With one read of a table hanging, no job started or ended and nobody took over. A follower in that state passed the check.

**Cause.** Only writes were timed.

**Fix.** The oldest unfinished read is timed too. After 2 s the leader hands over, no member hands over to such a one, and it fails the check.

**Test.** `TestALeaderWhoseReadsHangHandsOver`.

**Cost.** Two atomic additions for each read of a file. Not measured.
