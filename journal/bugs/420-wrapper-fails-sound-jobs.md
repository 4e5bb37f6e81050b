# The wrapper failed sound jobs

- **Found by:** an independent model tester of HTCondor submit files.
- **How it showed:** 2,000 inputs, an absolute output, a read-only folder, an output on another file system and a `shell` with its own `PATH` each
  failed three times.
- **Cause:** The script was one argument, and the wrapper assumed relative, writable, local outputs.
- **Fix:** Long parts of a script travel as files, inputs are copied and examined in batches, outputs are copied if they cannot be linked, and the
  shell is `/bin/sh`.
- **Test:** `TestTheRightProgramGetsTheRightFiles`
- **Cost:** Images need `stat`. The case with 2,000 inputs takes 4 s with its grid.
