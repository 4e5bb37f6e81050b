# Both copies of an output may be at one site while the other is away

**Found by** an independent model reviewer of the stated limits. **Open.**

**How it shows.** The central stores are at two sites, and one site is down. An output commits on two stores of the other, and would be lost with that site. The check fails until it has been copied. A region's stores never do this: they wait for a second site.

**Why it is open.** With one site left, a grid can either commit there or commit nothing. It is promised to work on after the loss of a site, so no placement gives both. The loss takes a second site's failure before repair.

**Test.** `TestAnOutputIsAtTwoSitesWhenItGetsItsReceipts` is expected to fail.
