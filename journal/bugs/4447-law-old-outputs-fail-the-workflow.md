# 4447: old outputs failed a law workflow

**Found by** an independent model tester of the fixes.

**How it showed.** One branch failed on a shared folder of 1.1 GiB, and a dangling link failed all.

**Cause.** The fix of 4344 looked for shared folders only among the chosen branches, and followed every link.

**Fix.** It looks among all branches, and passes over dangling links.

**Test.** `test_a_folder_that_other_branches_share_is_neither_sent_nor_missed`, `test_what_a_branch_removes_of_its_old_outputs_is_removed`.

**Cost.** With `--branches`, every branch is still made at home.
