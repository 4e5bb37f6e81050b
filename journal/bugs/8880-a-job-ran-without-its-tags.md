# 8880: a job ran at a site that it had not named

**Found by** an independent model tester, in checking the fix of [6203](6203-6204-site-tasks-enrolled-pilots-again.md). **Fixed.**

**How it showed.** One user read a dataset with `--site a --site b`, and another read it at site c, whose link was full. Seven of the first user's eight jobs ran and committed at c.
Jobs of one task that had their own sites or `--require` did so without a full link.

**Cause.** Once the boards have given a pilot a job, the matcher may put another in its place: one whose inputs the pilot keeps, or one that spreads a preview. It asked only whether that one fits, and a size has just a Bloom filter of tags.
In release 0.9 a tag got through if it shared one of 62 bits with a tag of the pilot, as 15 of 100 made-up tags did. The fix of 6203 took lists of several sites out of the filter, so those always got through.

**Fix.** `Matcher.Takes`, which both ask, checks the tags themselves. The account of why a job waits had the same mistake, and checks them too.

**Test.** `TestNoJobTakesAnothersPlaceOnAPilotThatLacksItsTags` failed for 16 tags of 101, by either way.

**Cost.** A job's tags are compared once more for each match. That was not measured.
