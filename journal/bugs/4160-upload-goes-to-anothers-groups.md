# 4160: Every version went to the groups of whoever added the first

**Found by** an independent model tester of the fixes.

**How it showed.** Erin, of higgs and exo, began a dataset of higgs. All of exo then read Alice's next version, and no command said so.

**Cause.** The fix of 3402 copied the first adder's groups to every later version.

**Fix.** New files go only to those of the last version's groups that would have got them anyway. Shares still carry over, and an extension keeps all its readers. Adding and showing a dataset name these groups.

**Test.** `TestNewFilesGoToNoGroupThatTheirAdderIsNotIn`

**Cost.** One new field in answers. A colleague's replacement loses the groups that only the earlier adder was in, unless they were given a share.
