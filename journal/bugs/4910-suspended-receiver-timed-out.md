# After a suspension, a receiver timed out though its data had come

**Found by** an independent model tester of the pilots' fixes. The fix of [2291](2291-ignored-signal-ended-a-wait.md) caused it.

**How it showed.** A site stopped a pilot for 5 s. A job whose socket had a timeout of 3 s then got `EAGAIN`, and committed 42 of 100 lines.

**Cause.** The tracer counted the time for which it was stopped itself, and gave `EAGAIN` with no look at the socket.

**Fix.** The time starts anew when the thread is stopped or continued, since its sender may have been stopped too. So it does if the tracer sees an interruption over 100 ms after the deadline, as after a control group's freeze. `EAGAIN` is given only after a poll has found nothing.

**Test.** `TestAReceiversTimeoutDoesNotPassWhileItsJobIsSuspended`. A freeze was not run.

**Cost.** A timeout may come late by its own length after each suspension.
