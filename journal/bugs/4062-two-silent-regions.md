# Two silent regions and a restart stopped a grid of one matchmaker

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** One store in each of two regions was down, and the only matchmaker restarted. It took no work beside three central stores.

**Cause.** The fix of [3506](3506-silent-region-small-grid.md) made each region a zone, and does without only one.

**Fix.** Where the centre has two sites, all regions are one zone.

**Test.** `TestASmallGroupDoesWithoutTwoRegions`.

**Cost.** Such a grid confirms nothing while every central store is down, which the tester filed as 4063. No rule allows both: if the regions could confirm alone, a start that hears only the centre could be an old disk's.
