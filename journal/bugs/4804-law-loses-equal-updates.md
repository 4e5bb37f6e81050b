# 4804: law counted one of several equal updates of a shared file

**Found by** an independent model tester of the clients.

**How it showed.** Three branches each added 1000 to a total of 0, and left 1000.

**Cause.** A branch that wrote the same with the file as without it spoke for all that had written those bytes ([4663](4663-law-replaces-shared-file.md)). That also happens if the file holds the starting value.

**Fix.** It speaks for them only if it was given those very bytes.

**Test.** `test_branches_that_make_the_same_update_of_a_shared_file_all_count`.

**Cost.** One more branch runs again where all overwrite an older file alike.
