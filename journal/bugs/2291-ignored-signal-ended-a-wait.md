# A signal that a program ignored ended its timed wait

**Found by** an independent model tester of tracing.

**How it showed.** `epoll_wait`, `sigtimedwait` and `semtimedop` gave `EINTR` when a child ended, though the program had no handler.

**Cause.** The kernel wakes a traced thread for every signal. The tracer made other calls again, but not these, since their time would have started anew.

**Fix.** The tracer notes when each such wait is to end. If no handler runs, it has the call made again for the time that is left, and then puts the argument back.

The call is now made again as it returns, and not at the signal, so that works on arm64 and when another thread takes the signal. Reads with `MSG_WAITALL` are finished.

A socket's own timeout is no argument, so it cannot be shortened. Once a program has set `SO_RCVTIMEO`, the tracer notes when each receiving call begins. If one is interrupted, it has the thread call `ppoll` for the time that is left, and then gives `EAGAIN` or has the call made again. A handler ends that with `EINTR`.
To shorten the socket's option for a moment was rejected, since another thread's call could take the shorter time. A timed `io_getevents` is now made again as `epoll_wait` is.

**Still open.** Nothing is made again for a 32-bit program, nor is a timed `io_uring_enter`. A sender's timeout, and that of `recvmmsg`, still start anew, or give `EINTR` on arm64. The new code has been compiled for arm64 and not run there.

**Test.** `TestATimedWaitOutlastsIgnoredSignalsAndEndsAtAHandledOne`, `TestAReceiversTimeoutOutlastsIgnoredSignalsAndEndsAtAHandledOne`, `TestATimedWaitForTheKernelsOwnIOOutlastsIgnoredSignals`. `TestASendersTimeoutThatAnIgnoredSignalRestarts` is expected to fail.

**Cost.** Each timed wait stops once at the tracer, and so does each `recv` or `accept` without `MSG_DONTWAIT`. A send and a receive of one byte took 39 µs against 5 µs (one run of 50,000 each, on a busy machine), which is about what a `read` pays already.

**Ended in 0.9:** see [ignored signals](../ignored-signals.md).
