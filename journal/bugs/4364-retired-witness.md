# A retired store stopped deliveries that drop their copies

**Found by** an independent model tester of the operators' tools.

**How it showed.** A destination listed two stores, and one was retired. New `--drop-copies` deliveries waited for ever.

**Cause.** A second store must see a new folder's mark, unless there is only one. That counted the names in the list, and not the stores.

**Fix.** It counts the grid's stores that may use the destination.

**Test.** `TestAStoreThatHasLeftIsNotWaitedForAsAWitness`.

**Cost.** None.
