# A server died when its log's reader had ended

**Found by** an independent model tester of the fix of [4620](4620-blocked-log-stops-grid.md).

**How it showed.** A matchmaker's stderr was a pipe to a program that ended. It died at its next line.

**Cause.** Go ends a process that writes to a broken standard stream, unless it asks for SIGPIPE.

**Fix.** Servers ask for it.

**Test.** `TestALogThatHasLostItsReaderEndsNoProcess`.

**Cost.** None.
