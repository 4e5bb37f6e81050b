# A waiting merge kept the files from before a retry

- **Found by:** an independent model tester of the command line.
- **How it showed:** Every job ran the mended script, and the merge that had waited for them ran the old one.
- **Cause:** A merge copied its task's bundle when it was submitted.
- **Fix:** The leader names the caller's waiting merges in its answer to a retry, and the client retries each with the new files, except those of
  which the merge has its own. For that, new files and needs now reach jobs that wait for another task. A merge that they have not reached, such as
  another user's, fails at its start and says what to do.
- **Test:** `TestNewFilesAreNeverLost`
- **Cost:** An upload and a retry for each waiting merge. The log is unchanged.
