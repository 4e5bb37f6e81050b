# Root's demo failed if only root could run the binary

**Found by** an independent model tester of the fixes.

**How it showed.** Its jobs could not start the program.

**Cause.** They run as `nobody`, and the demo mounted the binary itself.

**Fix.** It mounts a copy that everybody may run.

**Test.** `TestDemo`, which needs root to fail.

**Cost.** One more copy of the binary while the demo runs.
