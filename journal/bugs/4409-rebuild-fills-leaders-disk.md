# Rebuilding the last confirmed state filled a new leader's disk

**Found by** an independent model tester of the fixes to restores.

**How it showed.** With one store up and little room, the leader filled its disk 11 times in 15 s. In 2 runs of 5 it then crashed.

**Cause.** The fix of [2392](2392-new-leader-refuses-reads.md) built a second state without asking about room.

**Fix.** It begins only with twice the size of its own database free, beyond the room that it keeps for accepted jobs. It stops as soon as that reserve is touched. Reads then wait for a second store.

**Test.** `TestTheToldStateIsBuiltOnlyWhileThereIsRoom`.

**Cost.** None.
