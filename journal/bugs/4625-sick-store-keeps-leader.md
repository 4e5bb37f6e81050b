# A leader that could use only one store did not hand over

**Found by** an independent model tester of the core.

**How it showed.** One store was hung or full, and the leader alone was cut off from a second. Nothing was accepted. The same followed if its way to the stores dropped large packets.

**Cause.** The leader counted the stores that answered a small call which needs no disk.

**Fix.** It also looks for a member that reaches more stores when its log has been stalled for a lease. The call is padded to 10 KiB.

**Test.** `TestALeaderWhoseLogHasStalledYieldsToOneThatReachesAnotherStore` and `TestAServerBehindALinkThatDropsLargePacketsIsNotReached`.

**Cost.** 10 KiB to each store and origin, three times a lease.
