# 4452: law branches that shared an output folder were refused

**Found by** an independent model tester of the fixes.

**How it showed.** They failed for lack of each other's files.

**Cause.** The fix of 4344 listed each output in the job, and that counted as the user's search.

**Fix.** It lists only the outputs that were sent.

**Test.** `test_a_folder_that_other_branches_share_is_neither_sent_nor_missed`.

**Cost.** None.
