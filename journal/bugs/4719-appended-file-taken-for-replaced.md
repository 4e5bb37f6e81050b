# 4719: law lost lines if one branch began a shared file anew

**Found by** an independent model tester of the fixes.

**How it showed.** One line of four was left.

**Cause.** In the fix of [4663](4663-law-replaces-shared-file.md), one branch that replaced the file spoke for all.

**Fix.** It speaks only for branches that wrote the same bytes. The others run again, in the order of their numbers.

**Test.** `test_branches_may_add_to_a_file_of_their_shared_folder`.

**Cost.** Branches that overwrite one file with different bytes run again one at a time.
