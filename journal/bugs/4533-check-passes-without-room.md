# The check passed while every submission was refused for room

**Found by** an independent model tester of the fixes to restores.

**How it showed.** With 84 MB free on each matchmaker, `submit` was refused, and `grid --check` said ok.

**Cause.** The check looked only at the stores' room.

**Fix.** It fails when the leader is below the mark at which it refuses work.

**Test.** `TestALeaderThatRefusesWorkForRoomFailsTheCheck`.

**Cost.** None.
