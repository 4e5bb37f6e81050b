# 2047: leftovers of a job that committed again after a restore

**Found by** an independent model tester of backup and restore.

**How it showed.** `tess get` into the folder that had the earlier result exited 0, and left that result's files beside the new ones. After a kill of the stores, `grid --check` also failed for good over a failed attempt's log.

**Cause.** `get` did not know which result a job's folder had. The check's failure came of the index that was not written out in 2043, and went with that fix.

**Fix.** `get` notes each job's object in `DIR/.tess-fetched`. If a job has another since, it refuses a folder with any file that it would not replace.

**Test.** `client.TestAJobsFolderTakesAnotherResultOnlyIfNothingOfTheEarlierWouldStay`, `e2e.TestGetLeavesNoEarlierResultBesideTheOneAfterARestore`.

**Cost.** One more hidden file, which is not synced. A folder that release 0.5 filled has no such record, and is not checked.
