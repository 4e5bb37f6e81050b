# 4432: refused files kept all the caches' room

**Found by** an independent model tester of the fixes to saves and dispatch.

**How it showed.** With caches of 64 MB, another user's jobs never started.

**Cause.** A delayed order keeps its room.

**Fix.** The second fix of [4354](4354-refused-files-stop-a-region.md) withdraws such orders.

**Test.** `TestFilesThatAnOriginPutsOffKeepNoRoomAndHoldUpNobody`, which uses a new call, and so was not run on the old code.

**Cost.** None.
