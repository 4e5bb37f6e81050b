# 6013: nothing held the saver's filter and the tracer's to each other

**Found by** a model that read the journal, where [5281](5281-saved-programs-mounts-unseen.md) had left the gap open.

**Cause.** Where both filters stop, the tracer misses its own call. And a handler of the saver's that leaves its stops to the tracer never runs if that has none.

**Fix and test.** `autosave.TestTheKeepersFilterAndTheTracersFitEachOther` runs both filters on 500 calls, each with 300 seeded sets of arguments.
Its first run found that both stopped at `sched_getaffinity` and `sched_setaffinity`. The saver now leaves those to the tracer.

**The least kernel.** Another tester read that saving needs Linux 5.13, for `PTRACE_GET_RSEQ_CONFIGURATION`, and 6.5 for a program with an eventfd. The manual now says so, and an older machine says that it cannot save before it tries (`TestSavingNeedsLinux513`). No older kernel was at hand to run it on.
