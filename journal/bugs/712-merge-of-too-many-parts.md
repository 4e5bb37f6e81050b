# A merge of 96,000 parts never started

**Found by** an independent model tester of the guards.

**How it showed.** The merge stayed queued, and the leader tried to log its parts again each second.

**Cause.** A command that was too large for the log was taken for a passing error.

**Fix.** Such a job of a merge fails, and names `--fan-in`. Any other request that is too large for the log is refused as invalid.

**Test.** `TestAMergeOfMorePartsThanTheLogTakesIsRefused`.

**Cost.** None.
