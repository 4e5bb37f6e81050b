# 4646: an Executor counted a call's memory twice, and skipped its check

**Found by** an independent model tester of the clients.

**How it showed.** A call of 570 MiB that started a child, and any call that used ROOT, was not repeated at home.

**Cause.** The peaks of the process and of its children were added, and a fork's includes its parent's pages.

**Fix.** The larger of the two counts.

**Test.** `test_a_childs_copy_of_a_calls_memory_does_not_count_against_its_check`.

**Cost.** A repeated call may take up to 1 GiB in each of its processes.
