# Sound short calls failed their jobs

**Found by** an independent model tester of the fixes.

**How it showed.** A `recv` with `MSG_WAITALL` at the end of a child's stream, and a write loop to a terminal, failed at every attempt.

**Cause.** Both were taken for calls that tracing had cut short. Until the fix of 201 that only made them run untraced.

**Fix.** A read with a cause of its own is let be, and writes to terminals are finished.

**Test.** `TestTheTracerFinishesTheCallsThatItCutsShort`.

**Cost.** None.
