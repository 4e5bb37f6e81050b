# A second SIGTERM cut a save short, and that save was kept

**Found by** an independent model tester of the fixes.

**How it showed.** Every process got `SIGTERM`, as from Slurm, and the pilot sent its own on top. A handler that raises left the `finally` that was writing the state, and still exited 85. The job committed 1007341 for 1600000.

**Cause.** The fix of 1702 spared a lone process's save, however many signals it had met.

**Fix.** No save stands after a signal from outside. A first fix counted the signals, which failed: see [2204](2204-two-sigterms-count-as-one.md).

**Test.** `TestASaveThatMetTwoSIGTERMsIsNotKept`.

**Cost.** [2203](2203-signal-to-all-loses-saves.md).
