# For a submit file, `retry --send` left a stale copy

**Found by** an independent model tester of the clients.

**How it showed.** `sr/cuts.txt` had been a link to the resent `common/cuts.txt`, and the jobs committed with the old cuts.

**Cause.** The check for other copies left submit files out.

**Fix.** It covers them.

**Test.** `client.TestAResendingForASubmitFileLeavesNoInputStaleOrMissing`.

**Cost.** None.
