# The only store that saw a destination's sole copies could be removed

**Found by** an independent model tester of the operator's tools.

**How it showed.** Its drain was refused, with the advice to give the destination a store that stays. That store had an old copy at the same path. `apply`, the drain and the removal passed, and `get` failed.

**Cause.** That of [4840](4840-other-stores-are-a-move.md), which had been found by reading.

**Fix.** That of 4840. [4848](4848-drain-of-the-store-that-sees.md) closes the other route.

**Test.** `TestOnlyCopiesAreNotLeftWithStoresThatLackThem`.

**Cost.** As in 4840.
