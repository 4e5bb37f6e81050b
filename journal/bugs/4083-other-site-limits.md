# A site's limits on the stack and on open files still committed short outputs

**Found by** an independent model tester of the fixes.

**How it showed.** A program died half way, in making a pipe or by overflowing a small stack, and its script went on.

**Cause.** The tracer saw `EMFILE` only from calls that take a name, and did not know of the stack's limit.

**Fix.** It now also sees the usual other calls that make a descriptor, a fault just below the stack, and a refused process or thread. As before, these spoil a run only if the process fails and its script succeeds.

**Test.** `TestASitesLimitOnTheStackSpoilsARunThatHidesAFailure`, `TestASitesLimitOnOpenFilesSpoilsARunThatHidesAFailure` and `TestAProcessThatFailsForWantOfProcessesIsSeen`.

**Cost.** Each new process, thread, pipe or socket stops twice more at the tracer. That is not measured.
