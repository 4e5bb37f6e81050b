# A save that its best cache refused got no copy outside the region

**Found by** a developer, who read the code after `TestAJobOutlivesItsRegion` had failed under load.

**How it showed.** In a unit test only. With the first of a job's two caches full, none of its saves was copied to a store, so the loss of the region would have cost all its work.

**Cause.** Only the copy for the best cache is marked to leave the region. A cache that refuses is not avoided, so it stayed the best.

**Fix.** When that copy fails, the pilot asks a cache that has the save to send it out.

**Test.** `TestASaveLeavesTheRegionThoughItsBestCacheRefusesIt`.

**Cost.** One more request for such a save. A cache of 0.5.0 refuses it, harmlessly.

The failure under load was the test's own, as were two beside it. A starved cache was silent for a second, so `Save` rightly failed or went straight to a store.
Holding back one request gives all three failures. Those tests now repeat a save that met silence.
