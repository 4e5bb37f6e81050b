# A second SIGTERM cut a save short, and that save was kept

**Found by** an independent model tester of the fixes.

**How it showed.** Every process got `SIGTERM`, as from Slurm, and the pilot sent its own on top. A handler that raises left the `finally` that was writing the state, and still exited 85. The job committed 1007341 for 1600000.

**Cause.** The fix of 1702 spared a lone process's save, however many signals it had met.

**Fix.** A save stands only if it met one `SIGTERM`. The pilot sends none to a sandbox that has had one from outside, and after a notice waits up to 250 ms for that.

**Test.** `TestASaveThatMetTwoSIGTERMsIsNotKept`, `TestAProgramGetsNoSecondSIGTERMFromThePilot`.

**Cost.** A notice reaches programs up to 250 ms later. If the pilot and `tess-sandbox` are signalled and the program is not, as by `pkill tess`, it is not asked to save, and loses up to an interval.
