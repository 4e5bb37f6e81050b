# Draining a job's only site left its merge waiting

**Found by** an independent model tester of the operator's tools.

**How it showed.** A job with `--site` was running in four pieces when that site was drained. The pieces ended, and the merge waited beside the idle pilot.

**Cause.** A drained site's pilots took no work at all, and a merge is a new attempt.

**Fix.** While pieces of a job wait, and every site that it may use is being drained, those sites' pilots take such pieces and nothing else.

The same goes for a job that has run there, and whose pieces fit no other machine by their size or tags.

**Test.** `TestADrainedSiteFinishesOnlyTheJobsThatItHasBegun`, `TestADrainedSiteFinishesAJobThatOnlyItsMachinesFit`.

**Cost.** A drain lasts until those jobs have committed.
