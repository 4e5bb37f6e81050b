# An undumpable process could not connect without namespaces

**Found by** an independent model tester of the fixes.

**How it showed.** Every `connect` gave `EFAULT`.

**Cause.** The fix of 609 fenced such jobs, and the fence may not read that memory.

**Fix.** Without namespaces, such a process makes its own call. It could get round the fence anyway.

**Test.** `TestAProgramThatIsNotIsolatedIsFencedToo`.

**Cost.** None.
