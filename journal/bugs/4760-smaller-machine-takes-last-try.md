# A merge used its last try on too small a machine

**Found by** an independent model tester of the fixes.

**How it showed.** With the large pilot away for a lease, a sound merge ran on a smaller one and failed. It used to wait and commit.

**Cause.** The fix of [1988](1988-merge-waits-though-it-would-fit.md) gave it less disk than it asked for, and still charged the try.

**Fix.** Running out of that smaller disk costs no try, and the merge then waits for a larger machine.

**Test.** `TestAMergeThatRanOutOfAMachinesWholeDiskWaitsForALargerOne` shows the wait. `TestAMergeThatWasGivenLessDiskThanItAskedForKeepsItsTry` shows the rest.

**Cost.** None.
