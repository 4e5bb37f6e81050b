# 3114: Renaming a destination, or retiring its store, stranded only copies

**Found by** independent model testers of outputs and of the stores.

**How it showed.** After `--drop-copies`, `admin apply` or a drain and removal passed, and `get` then fetched nothing.

**Cause.** No change to the directory asked which destinations had only copies.

**Fix.** A change is refused if it leaves such a destination without its name, or without a store that stays.

**Test.** `TestTheWayToOnlyCopiesCannotBeRemoved`

**Cost.** A change that loses a destination reads every task's progress (not measured). Left: a changed `url` is believed, since storage may really move.
