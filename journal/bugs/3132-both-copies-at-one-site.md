# Both copies of an output may be at one site while the other is away

**Found by** an independent model reviewer of the stated limits.

**How it shows.** The central stores are at two sites, and one site is down. An output commits on two stores of the other, and would be lost with that site. The check fails until it has been copied. A region's stores never do this: they wait for a second site.

**Why it stayed open.** With one site left, a grid can either commit there or commit nothing. It is promised to work on after the loss of a site, so no placement gives both. The loss takes a second site's failure before repair.

**What was tried.** [A patch](../two-regions.patch) made every commit wait for a second site, and counted a region as one site.

| Run | Result | The promise that it broke |
|---|---|---|
| `store.TestALostSiteIsRepairedAroundAndThenBackTo` | No upload was taken once the one store of the second site had stopped. | Two stores are enough for progress. |
| `e2e.TestOutputsCommitAndAreReadWithinTheirRegion` | The task did not end in two minutes. | A region with stores at two sites keeps its outputs off its link. |

An output cannot both stay off its region's link and outlive the region. The operator chooses: with stores at only one of a region's sites, each output has a copy there and one at the centre.

**Ended** by [waiting for a second site](../two-sites.md). `TestAnUploadWaitsForASecondSite` and `TestReceiptsOfOneSiteCountOnlyIfTheGridHasNoOther` show it.
