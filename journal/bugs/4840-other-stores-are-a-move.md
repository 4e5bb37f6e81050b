# A destination was left with stores that did not see its sole copies

**Found by** an independent model tester of the operator's tools, by reading.

**How it showed.** `apply` took other `stores` for a folder, though for them that path had none of the delivered folders. The sole copies could not be read, and the old disk looked free to retire.

**Cause.** Only a new `url` counted as a move, but a path is another disk on another machine.

**Fix.** Taking a store out of a folder's `stores` is checked as a move, for sole copies and open deliveries.

**Test.** `TestOnlyCopiesAreNotLeftWithStoresThatLackThem`.

**Cost.** Such a change is refused while a destination with sole copies is away, or its stores are of release 0.7.
