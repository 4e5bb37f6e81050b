# A drained cache failed the check for days over a save that no store would take

**Found by** an independent model tester of the fixes.
**How it showed.** The save of a removed task was too large for the stores. The drain never ended, and the check named neither the job nor the cause. The fix of 802 brought it in.
**Cause.** A draining cache tried only the stores.
**Fix.** What they refuse goes to the region's caches that stay. If those refuse too, the check names a job and the stores' refusal.
**Test.** `TestADrainedCacheGivesItsPeersWhatNoStoreTakes`.
**Cost.** Such a save stays in one region. Not measured.
**Open.** A region's last cache still holds out for a save that nobody wants, since servers are not told of cancelled jobs. A cache whose drain was called off counts what it gave its peers as handed over, so draining those and then it again can lose such a save. Neither was attempted.
