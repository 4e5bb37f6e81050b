# An urgent job waited out a region's cut

**Found by** an independent model tester of the fix of [4981](4981-first-job-is-not-stocked.md), which caused it.

**How it showed.** A task of one job was stocked in a region that was then cut off. In 15 leases, 58 jobs of a later task passed it in the other region.

**Cause.** The stock of a region that is away runs last elsewhere, for up to four hours. We had wrongly taken a small task's waiting jobs to be released after five minutes.

**Fix.** That fix was undone for release 0.8. A small task is now never set aside.

**Test.** `TestASmallTaskDoesNotWaitForTheRegionThatHasItInStock`.

**Cost.** That of 4981.
