# A moved matchmaker's old copy kept its address in the directory

**Found by** an independent model tester of the fixes.

**How it showed.** The old machine booted while the new one was paused, joined, and exited. Callers were sent to the dead address, and the check failed for good.

**Cause.** Another address is refused only while the member is healthy, and a matchmaker never joined again.

**Fix.** A matchmaker takes its address back as other servers do. Refusing every unlogged address was not chosen: a moved member may need to join, for new keys, before its move can be logged.

**Test.** `TestAMatchmakerGetsItsAddressBackFromAnOldCopyThatHasExited`.

**Cost.** The wrong address stays listed for a lease.
