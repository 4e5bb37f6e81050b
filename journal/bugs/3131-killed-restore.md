# A restore that was killed blocked its own repeat

**Found by** an independent model tester of the matchmakers.

**How it showed.** After a hang-up, or a `--save` into a missing folder, the same command was refused, since its folder was not empty.

**Cause.** Its scratch folder counted as content, and `--save` was tried last.

**Fix.** Everything is built in the scratch folder, which the next try removes, and is moved out at the end. `--save` is tried first. Emptying any folder that has the scratch was rejected, since it might be one that has served.

**Test.** `TestARestoreThatWasKilledOrCouldNotSaveCanBeRepeated`.

**Cost.** None.
