# `usage --host` missed a cut-off pilot's job

**Found by** an independent model tester of the operator's tools.

**How it showed.** A region was cut off, and its pilot computed on. `tess usage --host --at` said that nobody had run there.

**Cause.** The visit ended when the leader gave the attempt up.

**Fix.** When a pilot mentions an attempt that has ended, the leader logs that. If the attempt was given up or stopped, a second visit is filed, up to the end of its run, and the answer keeps the longer one.

A pilot may never return, so the first visit now says that it was given up. It is listed, as of unknown end, for the eight hours that a pilot may stay cut off, unless a second visit has settled it. The extra time is not added to the user's lost hours.

**Test.** `TestAVisitLastsWhileACutOffPilotHasTheAttempt` and `TestAVisitLastsWhileItsPilotIsUnheard`.

**Cost.** A gated operation in the log, about one for each attempt that is stopped. Not measured.
