# One server's word stopped a group of three while it replaced a member

**Found by** an independent model tester of the fixes.

**How it showed.** A cache had followed a restore that was given up. When a member was removed or replaced, the leader marked its sound disk as outdated, and the grid stopped. Release 0.5.0 went on.

**Cause.** Two voters take any one witness's word, and a group of three has two during each change. The doubt is about the disk at the start.

**Fix.** A member that has taken part among three voters in this run does not count as small. A server that has only left for another group stops a leader alone only if its group has no third member, learner or removed.

**Test.** `TestAGroupThatShrinksDoesNotTakeOneWitnessesWord`.

**Cost.** None. A member that restarts among two voters still takes one witness of a later point in its own group, since both disks may have been put back.
