# A waiting merge kept the files from before a retry

- **Found by:** an independent model tester of the command line.
- **How it showed:** Every job ran the mended script, and the merge that had waited for them ran the old one.
- **Cause:** A merge copied its task's bundle when it was submitted.
- **Fix:** A merge with no files of its own takes its task's newest as it starts. The leader names the caller's other waiting merges in its answer to a
  retry, and the client retries each with the new files, except those of which the merge has its own. One that they have not reached fails at its
  start and says what to do. At first every merge was retried like that, and a checker of histories reported retries that nobody had asked for.
- **Test:** `TestNewFilesAreNeverLost`
- **Cost:** A gated field in `Start`. An upload and a retry for each waiting merge that has files of its own.
