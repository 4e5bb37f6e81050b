# A hold waited for another user's merge

**Found by** an independent model tester of the fixes.

**How it showed.** With the stores paused, `hold 257` took 14 s behind a merge of task 1.

**Cause.** Tasks shared 256 locks, and since the fix of 2123 a hold takes one.

**Fix.** Each task has its own.

**Test.** `userapi.TestATasksLockKeepsOutOnlyThatTasksRequests`.

**Cost.** None.
