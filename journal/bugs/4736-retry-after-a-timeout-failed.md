# A job failed though it read its input again after a timeout

**Found by** an independent model tester of the fixes.

**How it showed.** `curl --max-time 2 URL || curl URL` failed at every try.

**Cause.** The fix of 202 never forgot the read that was left.

**Fix.** A later read of the same range, or to the input's end, clears it.

**Test.** `TestAReaderThatSaysItHasTimedOutFailsItsJobAndOneThatHasEnoughDoesNot`.

**Cost.** None.
