# A leader that could use only one store did not hand over

**Found by** an independent model tester of the core.

**How it showed.** One store was hung or full, and the leader alone was cut off from a second. Nothing was accepted. The same followed if its way to the stores dropped large packets.

**Cause.** The leader counted the stores that answered a small call which needs no disk.

**Fix.** It also looks for a member that reaches more stores when entries have waited a lease for stores whose calls have failed. It then pads its own calls to 64 KiB. A header of 10 KiB was tried first, and went out in small packets. Padding every call would take thin links for cut ones.

**Test.** `TestALeaderWhoseLogHasStalledYieldsToOneThatReachesAnotherStore` and `TestAServerBehindALinkThatDropsLargePacketsIsNotReached`.

**Cost.** None while the log moves.
