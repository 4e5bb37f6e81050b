# A short write to a named pipe had a task run untraced

**Found by** an independent model tester of tracing.

**How it showed.** A Python program wrote to a named pipe while a child ended. It was started again untraced, and so were its task's later jobs on that pilot.

**Cause.** The tracer finished short writes only to pipes with no name.

**Fix.** It now asks for the file's type. On arm64 no call is finished yet: I had no such machine on which to try it.

**Test.** `TestTheTracerFinishesTheCallsThatItCutsShort`.

**Cost.** None is expected. It is not measured.

**arm64.** Calls are now finished there too, and `writev`, `send`, `sendmsg` and reads with `MSG_WAITALL` on both. What cannot be finished spoils its run, which is never repeated untraced.
The tests passed in an emulated arm64 machine with Linux 6.1, with signals every 100 ms in place of 1 ms. One case without namespaces could not start there, for lack of `/dev/shm`.
