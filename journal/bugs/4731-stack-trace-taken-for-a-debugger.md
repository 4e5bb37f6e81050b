# ROOT's stack trace was taken for a debugger

**Found by** an independent model tester of the fixes.

**How it showed.** Where gdb is installed, `Fatal` or `StackTrace` failed the job with advice to turn tracing off.

**Cause.** ROOT runs gdb before any signal there, and the fix of 201 refused that.

**Fix.** A gdb below ROOT's `gdb-backtrace.sh` is left to fail, and the job goes on traced.

**Test.** `TestAScriptThatOutlivesACrashAndItsStackTraceStaysTraced`.

**Cost.** Such a stack is printed only with `TESS_TRACE=0`.
