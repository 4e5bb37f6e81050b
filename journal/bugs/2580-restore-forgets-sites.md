# After a restore, `--reuse` passed over jobs that had been running at the backup

**Found by** a model's review of the release.

**How it showed.** The steps of such a job ran again.

**Cause.** A restore without the stores' log dropped the site's token from a live attempt, and an output with an unknown maker is never reused.

**Fix.** It keeps the token of a job that starts anew. A job that saves or has several steps is still not reused, on purpose: it may go on from a save that a revoked site made in the forgotten history.

**Test.** `TestAJobThatRanAtTheBackupIsReusedAfterARestore`.

**Cost.** None.
