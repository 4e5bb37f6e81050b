# A store could be drained though the others had another disk at its destination

**Found by** a model developer, by reading, as a way round the fix of [4840](4840-other-stores-are-a-move.md).

**How it showed.** A second store was added to a folder's `stores`, and the first, which alone saw the sole copies, was then drained.

**Cause.** A drain asked only that some store which stays is listed.

**Fix.** A drain or a removal is refused if that store sees the mark of a folder of sole copies, and those that stay do not. So a lost store, or a destination that is away for all, holds nothing up. [4951](4951-drain-trusts-a-mark.md) made it stricter.

**Test.** `TestTheOneStoreThatSeesOnlyCopiesIsNotDrained`.

**Cost.** Up to 16 s for each drain or removal of a store.
