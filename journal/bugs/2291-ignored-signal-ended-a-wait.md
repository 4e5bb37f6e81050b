# A signal that a program ignored ended its timed wait

**Found by** an independent model tester of tracing.

**How it showed.** `epoll_wait`, `sigtimedwait` and `semtimedop` gave `EINTR` when a child ended, though the program had no handler.

**Cause.** The kernel wakes a traced thread for every signal. The tracer made other calls again, but not these, since their time would have started anew.

**Fix.** The tracer notes when each such wait is to end. If no handler runs, it has the call made again for the time that is left, and then puts the argument back.

The call is now made again as it returns, and not at the signal, so that works on arm64 and when another thread takes the signal. Reads with `MSG_WAITALL` are finished.

**Still open.** Nothing is made again for a 32-bit program, nor is a timed `io_getevents` or `io_uring_enter`. A socket's own timeout still starts anew, or gives `EINTR` on arm64. A `poll` for the time that is left could stand in for that call; it was not built.

**Test.** `TestATimedWaitOutlastsIgnoredSignalsAndEndsAtAHandledOne`. `TestASocketsTimeoutThatAnIgnoredSignalRestarts` is expected to fail.

**Cost.** Each timed wait stops once at the tracer. It is not measured.
