# A submit file's macros hid each other

- **Found by:** an independent model tester of HTCondor submit files.
- **How it showed:** `queue args from FILE` replaced the whole `arguments` line, and the file's own `process` or `step` became a number.
- **Cause:** All spellings of a keyword were one macro, and built-in values hid the file's.
- **Fix:** Each macro has its own name. A keyword is read from the first spelling that is defined, and built-in values come last. One that HTCondor
  has and tess lacks is refused.
- **Test:** `TestJobsAreHTCondors`, against recorded output of `condor_submit -dry-run` 25.7.2
- **Cost:** None in speed or format.
