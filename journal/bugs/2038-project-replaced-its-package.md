# `retry --send $PWD` put a project in place of its package

**Found by** an independent model tester of the clients.

**How it showed.** After `--send .`, the project `ana/` replaced `ana/ana/`, and the job committed with the wrong cuts.

**Cause.** Only the spelling `.` was compared with the top of the task's files.

**Fix.** A folder that has all the names at the top, and may be meant for either place, is refused with both ways to say which.

**Test.** `client.TestAResendingFindsCopiesUnderAnyName`.

**Cost.** None.
