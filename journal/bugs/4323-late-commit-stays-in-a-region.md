# Outputs that committed late stayed in an unrelated region

**Found by** an independent model tester of the core.

**How it showed.** After an outage of the centre, one region's outputs were only in another, and the check passed.

**Cause.** The stores looked for such outputs once, and passed over those that had yet to commit.

**Fix.** That of [4142](4142-overflow-stays-in-a-region.md), which asks again about an object of which the leader knows nothing yet.

**Test.** `TestAnOutputThatCommitsLateStillGoesHome`.

**Cost.** As there.
