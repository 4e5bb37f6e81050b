# 3114: Renaming a destination, or retiring its store, stranded only copies

**Found by** independent model testers of outputs and of the stores.

**How it showed.** After `--drop-copies`, `admin apply` or a drain and removal passed, and `get` then fetched nothing.

**Cause.** No change to the directory asked which destinations had only copies.

**Fix.** A change is refused if it leaves such a destination without its name, or without a store that stays. A task that has ended with no output does not count.
A new `url` is refused if the stores find such a folder at the old one and not at the new, or find none at the new.

**Test.** `TestTheWayToOnlyCopiesCannotBeRemoved`, `TestOnlyCopiesAreNotLeftBehindByANewURL`, `TestATaskThatEndedWithNoOutputHoldsNoDestination`

**Cost.** A change that loses a destination reads every task's progress (not measured). A new `url` waits for the marks of up to 256 folders to be read. Their outputs are not read.
