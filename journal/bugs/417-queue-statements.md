# Queue statements gave other jobs than HTCondor's

- **Found by:** an independent model tester of HTCondor submit files.
- **How it showed:** `matching files*.txt` took every `*.txt`, and `$(Process)` did not restart for a second executable.
- **Cause:** A word of the statement ended at any punctuation, and tess had no notion of a cluster.
- **Fix:** Words end at a space or a round bracket. Clusters are followed: numbers restart, and the environment carries over. An emptied keyword, an
  empty row, a spent queue variable and `$(Cluster)` in a second cluster are refused by line.
  Random files, compared with `condor_submit`, showed two more that are now refused: unquoted `arguments` after quoted ones, which HTCondor
  ignores, and a bare `"` among them, which it refuses too.
- **Test:** `TestJobsAreHTCondors`
- **Cost:** All those are refused, though 0.5.0 took them.
