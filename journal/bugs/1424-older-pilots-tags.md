# 1424: a factory whose `pilot.program` was 0.5.0 started pilots without end

**Found by** an independent model tester of the fixes.

**How it showed.** 40 pilots in 40 cycles for one job that needs a pilot of this release.

**Cause.** A factory always offered the tags of its own build.

**Fix.** It offers them until a pilot has joined, and after that in trials, unless its pilots have had them.

**Test.** `factory.TestAFactoryOfOlderPilotsOffersItsOwnBuildsTagsOnlyInTrials`.

**Cost.** If only such jobs wait, an upgrade of `pilot.program` is noticed at the next trial, within 256 cycles. A tag that has been seen is still offered until the factory restarts.
