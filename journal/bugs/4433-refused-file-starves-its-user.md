# 4433: one refused file starved its user's other tasks

**Found by** an independent model tester of the fixes to saves and dispatch.

**How it showed.** On a busy link, that user's sound task got nothing in 40 s.

**Cause.** The first fix of [4354](4354-refused-files-stop-a-region.md) reported the file as delayed, and a user with delayed files goes last.

**Fix.** Its second fix charges no user.

**Test.** `TestFilesThatAnOriginPutsOffKeepNoRoomAndHoldUpNobody`, which uses a new call, and so was not run on the old code.

**Cost.** None.
