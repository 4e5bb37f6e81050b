# The halt at a live save broke system calls, and a wrong result was committed

**Found by** an independent model tester of the fixes.

**How it showed.** With no fault, a thread that read a socket with `SO_RCVTIMEO` ended early, and 57 was committed for 150. A `sigwaitinfo` loop failed all its tries.

**Cause.** An attempt to fix 211 stopped the program at every save. After `SIGSTOP` and `SIGCONT`, Linux fails some calls with `EINTR`, even in a program with no handler (signal(7)).

**Fix.** The halt is taken out. As in 0.5.0, a program is stopped only when its save is overdue.

**Test.** `TestAProgramIsNotStoppedWhileItWritesALiveSave`.

**Cost.** A resumed log may repeat lines again: 211 is open.
