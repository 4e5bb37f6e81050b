# With `--checkpoint` and no `--output`, all that was in the checkpoint was dropped

**Found by** an independent model tester of steps and saves.

**How it showed.** 0 of 6 files came back, and the manifest said complete.

**Cause.** The search for new files left that path out.

**Fix.** It is kept like any other.

**Test.** `TestWithoutOutputsTheCheckpointIsKeptToo`.

**Cost.** Such results now include the last state. `--output` or `--discard-files` leaves it out.
