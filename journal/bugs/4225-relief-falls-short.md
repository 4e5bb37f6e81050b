# A relief that fell short was never completed

**Found by** a test that failed once in CI.

**How it showed.** A nearly full store did not come down to 85%.

**Cause.** Only a store over 90% began a pass. One that dropped only some of its copies, as when a keeper did not vouch in time, could stop between the two marks. That this is what CI met is from reading: that failure did not repeat.

**Fix.** A relief that has begun goes on until it is complete.

**Test.** `TestAReliefThatFallsShortGoesOn`.

**Cost.** None.
