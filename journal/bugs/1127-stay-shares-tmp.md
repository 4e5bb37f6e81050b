# 1127: steps under `tess.stay` shared `/tmp`

**Found by** an independent model tester of the fixes.

**How it showed.** A scratch file there gave `0 0 1 0 1 2` for `0 1 2`.

**Cause.** Only the working folder, `HOME` and `TMPDIR` were looked at.

**Fix.** After a step that leaves a file in a temporary folder, the program exits, and the pilot starts it afresh.

**Test.** `test_no_step_follows_a_failure_or_what_cannot_be_undone`.

**Cost.** Such a script gains nothing from staying up.
