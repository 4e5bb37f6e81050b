# `tess up` needed a usable `TMPDIR`

**Found by** an independent model tester of the fixes.

**How it showed.** It failed with a bare `no such file or directory`.

**Cause.** It tried isolation in a temporary folder.

**Fix.** It tries under `--dir`, where its pilots work.

**Test.** `TestUpNeedsNoTemporaryFolder`.

**Cost.** None.
