# 5105: a sound cache that had stepped aside did not come back

**Found by** the second real night on [106 machines](../where-the-time-goes.md). Two of one region's ten caches served nothing for three minutes, which stand for three hours, while the other eight were full.

**Cause.** On a crowded link, two samples of a cache's way in can lag its peers' by chance, and it steps aside. To come back, it had to match what its peers had got at that moment. On a link that had filled since, it never could.

**Fix.** After every seven such samples, it compares with fresh ones of its peers, by the test that sent it aside.

**Test.** `TestACacheComesBackThoughEveryWayInHasBecomeSlow`. By hand, a cache whose way in still crawled stayed aside for the 50 s that we watched. The fix has not run on many machines.

**Cost.** While a cache stands aside, each of its peers takes a sample about once in 50 s, of what the slow one fetches in an eighth of a second. That it can step aside by chance is not mended.
