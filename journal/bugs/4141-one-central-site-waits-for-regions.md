# Two silent regions and a restart stopped a small grid with one central site

**Found by** an independent model tester of the stores' fixes.

**How it showed.** A grid had one matchmaker, three central stores at one site, and a store in each of two regions. With those two down, it took no work after a restart.

**Cause.** The fix of [4062](4062-two-silent-regions.md) made all regions one zone only beside two central sites.

**Fix.** They are one zone beside any two central stores.

**Test.** `TestASmallGroupDoesWithoutTwoRegions`.

**Cost.** Such a grid now has [4063](4063-small-grid-refuses-regions-stores.md) too: its two regions no longer confirm work while every central store is down. That takes three stores to fail beside a running matchmaker, where one cut of the centre's link silences all regions.
