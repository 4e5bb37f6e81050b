# A conda variable kept the user's own path

**Found by** an independent model tester of the fixes.

**How it showed** With `--at`, `sqlite:///$CONDA_PREFIX/calib.db` and `!!$CONDA_PREFIX/texmf` led nowhere in a job.

**Cause** The fix of 1003 moved a path only after a short list of characters.

**Fix** It also moves after any number of slashes, and after a sign such as `!`, `+` or `>` unless that lies in a longer path.

**Test** `TestAPathMovesWhateverLeadsUpToIt`.

**Cost** None.
