# The wrapper overwrote the job's variables

- **Found by:** an independent model tester of HTCondor submit files.
- **How it showed:** `--env name=ttbar` arrived as `..?*`.
- **Cause:** The wrapper's shell variables had plain names, and a shell exports those that it inherited.
- **Fix:** They start with `_tess_`, the wrapper has its own `PATH`, and `--env` is set again as the program starts, since a shell drops or resets
  some names.
- **Test:** `TestTheRunnerSetsOnlyItsOwnVariables`, `TestTheRightProgramGetsTheRightFiles`
- **Cost:** Each job's script repeats `--env`.
