# A notice that signals every process loses the work since the last save

**Found by** an independent model tester of the fixes.

**How it shows.** A real Slurm with `proctrack/linuxproc` preempted a pilot. Four `--checkpoint` programs, each one process, resumed at event 0 and not 10. Since the fix of 2204, `scancel` and a `GraceTime` do the same.

**Cause.** No save is kept from a run that was signalled from outside. With no `GraceTime`, Slurm sends each process `SIGTERM` twice.

**Tried.** Keeping a lone process's save committed wrong sums (2081), and so did keeping it after only one signal (2204). The pilot cannot tell how many signals a program took, nor a whole save from a cut one, since both end with 85.

**Fix.** [Jobs are now traced](../tracing.md). The signal is kept from them, and the pilot sends one of its own (`TestTheSaveThatAnswersASignalToEveryProcessIsKeptWhole`). An untraced job, or one that uses `sigwait` or `signalfd`, still loses up to an interval, and no try.
