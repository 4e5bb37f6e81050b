# 2001: a save that a power cut had emptied still counted as the second copy

**Found by** an independent model tester of the core.

**How it showed.** A cache came back with a file of 0 bytes, and the check passed. Once the other cache's disk was replaced, the job started from nothing. A cache that had to send such a file failed the check for good.

**Cause.** A server said that it had a save, or a part, if it had a file of that name.

**Fix.** What a server finds at its start is read through before it first counts as a copy or is sent to another server. A torn one is dropped, and the peer then sends its own.

**Test.** `checkpoint.TestATornSaveIsNoSecondCopy`, `checkpoint.TestASaveThatIsTornEverywhereHoldsNothingUp`.

**Cost.** After a restart a server reads each of its saves and parts once, and the check fails until it has.
