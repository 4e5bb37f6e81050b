# Jobs larger than a cache stopped their region

**Found by** an independent model tester of the core.

**How it showed.** Of twelve such jobs one or two committed. Then nothing ran, and another user's 1 kB input was never staged.

**Cause.** Each has a quarter of the caches set aside. A fifth was let in before its own quarter was counted, after which none had room to start.

**Fix.** A further job must find its own quarter, and the last is left to other jobs. One may always start in a region where nothing runs.

**Test.** `TestJobsThatAreLargerThanTheCacheAllRunAndLeaveRoomForOthers`.

**Cost.** At most three such jobs run in a region at once, where four could.
