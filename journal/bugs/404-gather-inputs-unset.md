# `$TESS_INPUTS` was missing for many inputs

- **Found by:** an independent model tester of the documented limits.
- **How it showed:** A `--gather` job of 1,500 inputs was told the labels of none, and committed.
- **Cause:** The list was dropped when it passed what Linux takes in one variable.
- **Fix:** The pilot writes the list to the file `$TESS_INPUTS_FILE`. Past 120 KiB `$TESS_INPUTS` holds that path, which no JSON reader accepts, and a
  command that is seen to use only the variable is refused. A list past 4 MiB is refused.
- **Test:** `TestAChainGetsAllItsInputs`
- **Cost:** A job with a long list runs only on pilots of this release.
