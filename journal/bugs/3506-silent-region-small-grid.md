# A silent region and a restart stopped a grid of one matchmaker

**Found by** an independent model tester of the stores.

**How it showed.** A region's two stores were down when the only matchmaker restarted. It confirmed nothing, with three central stores up.

**Cause.** A group of one or two cannot rule out that its disks are old. Any two stores may be the ones that know better, so it waited for all but one.

**Fix.** Such a group now tells only what stores in two zones have. A zone is a region, or a central site. It may then start while any one zone is silent. Logging which stores keep the log was rejected: an old disk has an old list. No rule can let the region serve alone and also let the centre start without it, since neither would know of the other. With fewer than three zones the rule is as before.

**Test.** `TestASmallGroupDoesWithoutARegionSinceItNeverCountsOnThatAlone`. The simulation of old disks, whose stores share sites, passed 6,000 seeds.

**Cost.** A grid of one or two matchmakers confirms nothing while the only stores that are up are in one zone. Grids of three or more are not affected.
