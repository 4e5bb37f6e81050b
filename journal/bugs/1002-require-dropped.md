# An architecture or site threw away `--require`

- **Found by:** an independent model tester of the clients.
- **How it showed:** `--condor --require gpu`, with an `Arch` in the file, committed on a machine without the tag. So did `retry --arch`.
- **Cause:** Any tag of a job's own, a retry's or a merge's displaced all the plain tags under it.
- **Fix:** The leader adds those tags before it logs the needs. Only a `--require` replaces them, in a retry or a merge; a listed job's adds to them.
- **Test:** `TestAListedJobKeepsWhatItsTaskRequires`, `TestARetryOrMergeChangesOnlyWhatItNames`
- **Cost:** The log means what it did, so listed jobs that a leader of 0.5.0 planned keep the fault until they are retried.
