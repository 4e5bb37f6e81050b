# `retry --send $PWD` put a project in place of its package

**Found by** an independent model tester of the clients.

**How it showed.** After `--send .`, the project `ana/` replaced `ana/ana/`, and the job committed with the wrong cuts.

**Cause.** Only the spelling `.` was compared with the top of the task's files.

**Fix.** A folder that holds one of its own name, and may be meant for either place, is refused with both ways to say which. At first that needed every name at the top to be there still, which an independent model tester of the fixes got round by deleting one (2150).

**Test.** `client.TestAResendingFindsCopiesUnderAnyName`.

**Cost.** None.
