# A leader whose link lost large packets kept office

**Found by** an independent model tester of the core.

**How it showed.** Heartbeats passed and entries did not, so nothing committed beside two sound members.

**Cause.** Office rests on heartbeats, which are small and have a connection of their own.

**Fix.** Twice a second a heartbeat, and a reply to one, are padded past the largest packet. On such a link they stop their connection, and the leader is replaced as a silent one.

**Test.** `TestALeaderWhoseLinkLosesLargePacketsIsReplaced`.

**Cost.** 20 KiB a second each way between the leader and each follower.
