# A helper that died at an `exec` looked killed from outside

**Found by** an independent model tester of the fixes.

**How it showed.** A launcher started a helper with a parent-death signal, and called `exec` from its second thread. Every run was discarded.

**Cause.** The `exec` ends the first thread and takes its id, so the [stricter rule for kills](3204-ulimit-hid-a-kill.md) found the parent alive.

**Fix.** Such an `exec` excuses the processes that die with that thread.

**Test.** `TestAHelperMayDieWithAThreadThatAnExecEnds`.

**Cost.** None.
