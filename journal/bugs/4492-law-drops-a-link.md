# 4492: a link in a law branch's output was left out in silence

**Found by** an independent model tester of the last mends.

**How it showed.** The folder came back without a link to a file that only the user has.

**Cause.** The fix of 4447 passed over dangling links among a job's new outputs too.

**Fix.** Such a link fails the branch, as in 0.7.0, and is named.

**Test.** `test_a_new_link_to_what_the_job_lacks_fails_its_branch`.

**Cost.** None.
