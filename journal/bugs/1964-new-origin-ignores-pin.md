# 1964: an origin that joined later ignored a pin

**Found by** an independent model tester of the fixes.

**How it showed.** A pinned name moved to another file, and a mirror joined. The task committed one file twice and another never.

**Cause.** An origin with no stamp in the pin was believed.

**Fix.** It needs a proof like any other: see [1961](1961-pin-fails-on-another-replica.md).

**Test.** `datasets.TestAPinHoldsAtAnOriginThatJoinsLater`.

**Cost.** Such a first read costs a look-up at the older origins.
