# 5001: a friend that threads wrote as an RNTuple passed by its provenance

**Found by** the author of the rule for friends, and measured by an independent model tester.

**How it showed.** A `Snapshot` with four threads and no event numbers put all 600,000 scores beside other events. As a TTree it is refused, since ROOT marks the tree, and `hadd` keeps that mark.

**Cause.** An RNTuple has no such mark.

**Fix.** Each of ROOT's threads fills clusters of its own: that file had 30, and the same `Snapshot` with one thread had 1. So one cluster is in order, and so is whatever uproot wrote, which the header says.
Any other RNTuple needs event numbers or `--friend-list`.

| Rule | Why not |
|---|---|
| Every RNTuple needs event numbers | uproot writes RNTuples by default, so this would refuse the commonest small friend. |
| Judge by the clusters' sizes | Threads take equal shares, and so do ranges that `hadd` joins. |
| Trust a job that had one core | A program may start more threads than it has cores. |

**Cost.** A sound RNTuple with no event numbers is refused too if `hadd` joined it from ranges, or if it is large enough for several clusters. The message gives both remedies.

**What no rule can see.** A program that reorders entries itself, as a threaded `AsNumpy` does, and writes them in one piece. Only event numbers show that, as the manual says.

**Replaced** by [a rule for every friend](2530-7103-7104-7108-friends-not-compared.md), which needs no guess at its writer.

**Test.** `rootfile.TestAFriendWithNoColumnOfItsInputsNeedsMoreThanItsOrigin`.
