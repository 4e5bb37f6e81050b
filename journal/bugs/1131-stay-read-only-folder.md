# 1131: `tess.stay` failed on a read-only folder

**Found by** an independent model tester of the fixes.

**How it showed.** The cleaning between steps got a permission error.

**Cause.** It removed files without a look at their folders.

**Fix.** After a step that leaves such a folder, the program exits, and the pilot starts it afresh.

**Test.** `test_no_step_follows_a_failure_or_what_cannot_be_undone`.

**Cost.** None.
