# A retry dropped the files of an earlier one

- **Found by:** an independent model tester of the command line.
- **How it showed:** Retries that named a retry's id, or that overlapped, exited 0 and ran with some files as they were before.
- **Cause:** The client lays new files over the bundle that `Show` gives. For a retry's id that was its own, and nothing checked that it was still the
  newest.
- **Fix:** `Show` gives the newest bundle of the original task. A retry or a merge names the bundle that it was laid over, and the leader refuses one
  that has been replaced. A 0.5.0 client names none, so its overlapping retries are not caught.
- **Test:** `TestNewFilesAreNeverLost`
- **Cost:** One more field in two requests.
