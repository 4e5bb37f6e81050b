# 1361: during an upgrade a reclaim threw a job's progress away

**Found by** an independent model tester of the operator's tools.

**How it showed.** A state with a link or an empty folder, saved on a new pilot, went next to one of 0.5.0, which started from nothing.

**Cause.** Such a save has a newer format, and the leader did not know.

**Fix.** The attempt reports it, and the job then asks for a pilot of this release. Other saves still move between releases. A pilot that is killed between its first such save and its next word to the leader, or together with the leader, has not told.

**Test.** `job.TestAnAttemptTellsOfASaveThatOldPilotsCannotRead`, `dispatch.TestASaveThatOldPilotsCannotReadKeepsItsJobOffThem`.

**Cost.** A new field in the usage, which older servers keep and ignore. Such a job waits while only old pilots are free.
