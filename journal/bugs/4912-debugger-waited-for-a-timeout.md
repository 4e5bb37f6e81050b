# A crashed program's debugger waited for a socket's timeout

**Found by** an independent model tester of the pilots' fixes. The fix of [2291](2291-ignored-signal-ended-a-wait.md) caused it.

**How it showed.** One thread crashed and ran gdb, while another polled a socket with a timeout of 20 s. The job ended after 20 s, not 1.

**Cause.** The tracer did not note that a poll had returned, so it never found the thread free to be lent.

**Fix.** It notes that.

**Test.** `TestADebuggerDoesNotWaitForAReceiversTimeout`. Its first form also had the program go on after gdb had left, and failed: between gdb's leaving and the tracer's return, each call that the filter stops at gives `ENOSYS`, and `recv` is now one. Nothing of such a run is ever kept, so the test now has gdb end the program.

**Cost.** None.
