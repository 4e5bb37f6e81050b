# A leader of 0.6 accepted a delivery that was never made

**Found by** an independent model tester of upgrades.

**How it showed.** A program sent a protobuf request for delivery to an upgraded matchmaker, which passed it to a leader of 0.6. `wait` exited 0, and the destination stayed empty.

**Cause.** Only the Go client checked for such a leader.

**Fix.** Until every member is known to be of 0.7, a matchmaker reads the requests that it passes on, and refuses those that the client would. Both use one list, in package `novelty`.

A matchmaker of 0.6 that is called directly stores the request whole. An upgraded leader finds the delivery there and shows it as stopped, so `wait` fails and names the `tess export` that makes it.

**What stays open.** Until the upgrade, only code of 0.6 sees that request, and `wait` exits 0. No destination can have been set on such a grid.

**Test.** `TestAnOldLeaderIsPassedNothingThatItWouldIgnore` and `TestADeliveryThatRelease06IgnoredShowsAsStopped`. The script of this number in `known-issues/` is expected to fail.

**Cost.** During an upgrade from 0.6, a follower decodes submissions. Not measured.
