# A user's own seeds repeated those of release 0.8's ranges (8204)

**Found by** an independent model tester of 0.9.0. **Fixed for up to 28,800 files.**

**How it showed.** A user had run `--entries` with `{seed}` on release 0.8. Once the shared seeds were gone, a few of her 3 million new seeds were ones that those ranges had had.

**Cause.** Release 0.8 set aside 10,000 seeds for each file, from the top down. Each user's own seeds are a shuffle of the top 576 million.

**Fix.** A task's seeds say how many of the highest are left out. A number that lands among them is shuffled again, until it lands below. That keeps every other number where it was, so nothing that 0.9 gave comes again.
It begins once no matchmaker of 0.9 is left, and such tasks ask for a pilot of this release.

**What is open.** No more than half are left out. Release 0.8 set aside all 576 million with 57,600 files, and did not record which it used, so to avoid them all would leave nobody a seed.
Leaving out only each user's own would need a list of that user's old tasks in every binding, and removed tasks are forgotten.

**Cost.** Each user of such a grid has 10,000 fewer seeds for each of those files. A seed takes at most twice the hashes, on average.

**Tests.** `TestAUsersOwnSeedsAreNotThoseThatRelease08GaveToRanges`. `TestAUsersOwnSeedsAfterRelease08HasSetMostOfThemAside` is expected to fail.
