# A cache can pass its size just after a crash

**Found by** `TestRandomWorkWithPowerCuts`, once, on a busy machine, and traced by an independent model checker of the change to that test.

**How it shows.** With the index gone and the sweep slowed, a store of 6.3 MB held 11.2 MB. The excess goes when the sweep ends.

**Cause.** The store serves while it sweeps, and its writes do not count the files that the index has lost.

**Attempts.** None yet. Writes could wait for the sweep after a start that was not clean.

**Test.** `TestWritesDuringTheSweepStayWithinTheSize` is expected to fail. The old test waited for the sweep only to within 64 kB, and so met the fault by chance. It now waits for the sweep's end; take that wait out with the fix.
