# 4446: clearing a law branch's folder deleted files behind a link

**Found by** an independent model tester of the fixes.

**How it showed.** The files of a folder that was no output were gone, where a local run removes only the link.

**Cause.** The fix of 4344 sent a link as a folder, and removed at home each file that the job had.

**Fix.** If the job removed the folder itself, only the link goes. If it removed files in it, the branch fails before anything is changed, and names the link.

**Test.** `test_nothing_is_removed_behind_a_link`.

**Cost.** In the second case the user must clear that folder first.
