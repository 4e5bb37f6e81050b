# One start at a wrong address locked a matchmaker out of its own folder

**Found by** an independent model tester of the fixes.

**How it showed.** Started again as before, it never voted, and another member's restart left no leader. A move that was given up did the same. Release 0.5.0 had neither.

**Cause.** The leader logged an address that nobody could reach. The fence of [103](103-moved-matchmaker-runs-twice.md) then took the only folder for an old copy, for good.

**Fix.** A member asks for an id, or claims its own, only once a probe has been answered at its address. An old folder gets a new id when the member has been silent at its new address for 10 s. The changed timing showed that a dead process's last message could end a declaration of loss; during the recovery for which that was made, it no longer does.

**Test.** `TestAStartAtAnAddressThatNobodyReachesChangesNothing`, `TestAMoveCanBeGivenUp`, `TestADeclarationOfLossOutlastsRestarts`.

**Cost.** Joining takes up to one more tick, 50 ms. An old machine that boots replaces a moved member that has been down for 10 s. Giving up a move needs a leader.
