# A notice that signals every process loses the work since the last save

**Found by** an independent model tester of the fixes.

**How it shows.** A real Slurm with `proctrack/linuxproc` preempted a pilot. Four `--checkpoint` programs, each one process, resumed at event 0 and not 10. Since the fix of 2204, `scancel` and a `GraceTime` do the same.

**Cause.** No save is kept from a run that was signalled from outside. With no `GraceTime`, Slurm sends each process `SIGTERM` twice.

**Tried.** Keeping a lone process's save committed wrong sums (2081), and so did keeping it after only one signal (2204). The pilot cannot tell how many signals a program took, nor a whole save from a cut one, since both end with 85.

**Open.** `known-issues/2203-signal-to-all-loses-saves.py`. Up to an interval is lost, and no try. A notice to the pilot alone, as from its lifetime or a cloud, loses nothing.
