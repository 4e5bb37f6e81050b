# 5281: with `--auto-save`, a change of mounts went unseen

**Found by** a model that read the two seccomp filters side by side, and then wrote the test.

**How it showed.** A program that its pilot saves read rotten software through a bind mount of its own, and its result was committed.

**Cause.** The saver's filter stops at every call that it does not know. Where two filters stop, the kernel gives only the later one's index, so the tracer's own rule for those calls never ran, and [the list of what was used](../checking-what-was-used.md) was taken to be whole.
The two were written at the same time.

**Fix.** The saver's filter leaves those calls to the tracer's. Of all the tracer's other calls it now hides only those that make System V objects, which matter only without namespaces, where nothing is saved.

**Test.** `job.TestAProgramThatItsPilotSavesIsSeenToChangeItsMounts`. Nothing holds the two filters to each other for a call that is added later.
