# 7409: large tickets took all of a relay's room

**Found by** an independent model tester.

**How it showed.** One user's 4,470 jobs with an environment of 240 kB filled the 1 GiB that a relay keeps for tickets. In a cut, none of another user's 20 jobs started.

**Cause.** A full relay fetched nothing more, and dropped nothing.

**Fix.** Once the room is full it is shared evenly among users, and each user's part among that user's tasks (`stock/room.go`). The leader's list now names each task's user.

**Test.** `TestLargeTicketsLeaveRoomForOthers`, which also checks that fetching ends.

**Cost.** The room may be passed by 8 MiB and one call's tickets. Each ticket still has its own copy of its task's environment.
