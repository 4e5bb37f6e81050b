# A short write to a named pipe had a task run untraced

**Found by** an independent model tester of tracing.

**How it showed.** A Python program wrote to a named pipe while a child ended. It was started again untraced, and so were its task's later jobs on that pilot.

**Cause.** The tracer finished short writes only to pipes with no name.

**Fix.** It now asks for the file's type. On arm64 no call is finished yet: I had no such machine on which to try it.

**Test.** `TestTheTracerFinishesTheCallsThatItCutsShort`.

**Cost.** None is expected. It is not measured.
