# `ulimit -t` in a script hid a kill from outside

**Found by** an independent model tester of the pilots.

**How it showed.** A script began with `ulimit -t unlimited`. One of its processes was killed, as by a machine that is out of memory, and 11 of 40 lines were committed.

**Cause.** The kernel names no sender for `SIGKILL`. The tracer excused every one in a run that had set a limit on CPU time. It did the same for any process in a namespace of the program's, and for any that had asked to die with its parent.

**Fix.** Each excuse must now be shown for the very process. It has used up a hard limit that is lower than the site's, or its parent is ending, or the first process of its namespace is. A signal that is sent inside a namespace is put down to its target, and no longer to every process. `SIGXCPU` from the site's limit counts as from outside, whatever the program has set. The CPU time that `wait4` gives includes the children's, so the tracer reads the process's own clock before it reaps it.

**Test.** `TestOnlyAKillThatIsShownToBeTheProgramsOwnIsExcused`.

**Cost.** A program that sets a limit on CPU time costs the tracer one more call at each stop. Speed is not measured.
