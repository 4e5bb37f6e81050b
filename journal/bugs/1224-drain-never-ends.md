# A drained cache failed the check for days over a save that no store would take

**Found by** an independent model tester of the fixes.
**How it showed.** The save of a removed task was too large for the stores. The drain never ended, and the check named neither the job nor the cause. The fix of 802 brought it in.
**Cause.** A draining cache tried only the stores.
**Fix.** What they refuse goes to the region's caches that stay. If those refuse too, the check names a job and the stores' refusal.
**Test.** `TestADrainedCacheGivesItsPeersWhatNoStoreTakes`.
**Cost.** Such a save stays in one region. Not measured.
**Later.** A last cache still held out for a save that nobody wanted: see `802-dead-saves.md`. One whose drain was called off counted what it had given its peers as handed over, and now takes all back (`TestACacheWhoseDrainIsCalledOffAnswersForItsSavesAgain`).
