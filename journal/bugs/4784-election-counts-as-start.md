# Two matchmakers with two stores down stopped at their next election

**Found by** an independent model tester of the control plane.

**How it showed.** Two stores of five were lost, and the grid worked on. One matchmaker paused for three seconds. From the election on, every submission exited 75, though nothing had restarted.

**Cause.** One or two matchmakers doubt their disks at a start, until all stores but one zone's have answered. Each new leadership began with that doubt.

**Fix.** A process notes the leaders that it has been, or has followed as a voter that had caught up. No entry commits without it, so it has all that they had. A store hears of a committed point only from a leader whose doubt is settled. So once a store shows such a point from one of those processes, the new leader has no doubt either. A matchmaker that has just started, and leads at once, still waits.

Going by terms was rejected, since two histories can have the same term. A process's random number cannot be shared.

**Test.** `TestAnElectionIsNoStartForASmallGroup` and `TestOnlyAVoterThatHasCaughtUpHasCompanions`. `TestSeedsWithZonesAndPauses` passed seeds 1 to 7,500, with 3,300 old matchmakers' disks.

**Cost.** A member of a small group looks at its leader ten times a second.
