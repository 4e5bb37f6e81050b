# 4453: a handler that kept a log at home failed every law branch

**Found by** an independent model tester of the fixes.

**How it showed.** Each was refused for lack of that log.

**Cause.** Since the fix of 4286 handlers run in the job, and a write that failed counted as a missed file.

**Fix.** A file that Python opens only to write is never a lack.

**Test.** `test_a_branch_is_started_by_its_handlers_and_knows_all_branches`.

**Cost.** The log lacks the branches' lines, as in 0.7.0.
