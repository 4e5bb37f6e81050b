# 4344: a law branch's old files outlived its clearing of their folder

**Found by** an independent model tester of the clients.

**How it showed.** Two new chunks lay beside two old ones, for 150 events in place of 100.

**Cause.** The job saw no folder to clear, and its files were added to the one at home.

**Fix.** What there is of a branch's outputs goes with it, and what it removes is removed at home. Replacing the folder was rejected, since it would delete files that a local run keeps. A folder that several branches share is only added to, as before.

**Test.** `test_what_a_branch_removes_of_its_old_outputs_is_removed`, beside a local run.

**Cost.** Old outputs count against the branch's 1 GiB.
