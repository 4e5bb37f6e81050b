# A resent link led to the task's old folder

**Found by** an independent model tester of the fixes.

**How it showed.** After an edit of `ana/sr/cfg/cuts.txt`, with `cfg -> ../cfg`, `retry --send ana/sr` ran with the old cuts. Naming that file too did not help (2142).

**Cause.** The fix of 2021 kept the link without looking at its end.

**Fix.** The retry is refused if that folder has changed and is not sent too.

**Test.** `client.TestAResentLinkLeavesNoFolderStale`.

**Cost.** Any change there counts. The refusal says what to add.
