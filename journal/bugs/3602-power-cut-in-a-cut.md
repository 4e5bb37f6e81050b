# A power cut in a cut-off region discarded saves that both caches held

**Found by** an independent model tester of cut-off regions.

**How it showed.** The region's servers restarted on their own disks. A job that had saved at tick 109 resumed at tick 10.

**Cause.** Which saves a job looked at was decided from what relays remembered of its handouts' progress, and they kept that only in memory. The first handout that had any save then won.

**Fix.** The saves themselves decide. A binding names every handout that may have saved, unless it was passed over and its pilot's token is revoked. The pilot loads the likeliest save, reads the notes of the others, and takes the furthest: by finished steps, and then by time in the step. The same goes for an earlier attempt that told of more progress than its successors.
Each relay also writes down the handouts that it only hears of, and each change in what they have saved.
Changing what the log records of a handout was rejected: it needs a gate, and would still rest on memory.

**Test.** `TestAJobResumesFromTheFurthestSaveWhateverWasToldOfIt`, `TestAnEarlierAttemptsSaveCountsIfItIsFurther`, `TestAJobLooksAtTheSavesOfAHandoutWhoseProgressWasForgotten`, `TestWhatAnotherRelaysHandoutHasSavedOutlastsAPowerCut`.

**Limit.** If every relay has lost its ledger and the pilot is dead too, nobody names the handout, and its job starts again. The caches could name it, but not the token of its pilot, which may have been revoked.

**Cost.** A job with several lines of saves makes one more round of questions, and fetches twice if the likeliest was not the furthest. With no leader, a relay appends an entry for each save. Neither is measured. No format changes.
