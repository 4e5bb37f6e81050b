# A handled signal failed a connection that had no reason to wait

**Found by** an independent model tester of the fence.

**How it showed.** Under a timer of 1 kHz, of 1,500 connections each, 49 blocking and 57 non-blocking ones by TCP failed, and 487 to a local socket. Python took the `EINTR` for a connection that was under way, and got `EPIPE` or `ENOTCONN`.

**Cause.** A thread waits for the [fence](../metadata-fence.md) to connect for it, and any signal ends that wait, even before the fence has the call.

**Fix.** The tracer sees the signal, and has the kernel repeat the call after the handler. It leaves the `EINTR` only if the socket blocks and the fence's own `connect` has lasted 100 ms, so an alarm still ends a connection that hangs. All 4,500 then succeeded.
The test found one more fault: a repeat of a connection that had filled a local listener's queue gave `EAGAIN`. It now gets the first answer.

**Still open.** Untraced runs, 32-bit programs and arm64 are as before. The peer of a local socket sees the supervisor as its caller, since that makes the call.

**Test.** `TestAHandledSignalEndsOnlyAConnectThatWaits`. `TestThePeerOfALocalSocketBehindTheFence` is expected to fail.

**Cost.** A signal in the first 100 ms of a blocking `connect` is held until that has ended or those have passed, and the job's other threads wait for the tracer meanwhile.
