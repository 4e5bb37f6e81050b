# Resending a subfolder turned its link into a copy

**Found by** an independent model tester of the clients.

**How it showed.** After `retry --send gen/P1`, `gen/P1/randinit -> ../randinit` was a copy, and every job committed seed 0.

**Cause.** The fix of 1921 measured a link's way from the resent path, and not from the folder that the task has.

**Fix.** A link that leads to the rest of that folder stays a link, unless the task had a copy there.

**Test.** `client.TestAResendingKeepsLinksAndCopiesAsTheJobsHadThem`.

**Cost.** None.
