# An empty mount point could be marked while the store with the disk was down

**Found by** an independent model tester of the operators' tools, by reading.

**How it showed.** It was shown only in a test.

**Cause.** A store that did not answer had no say, like one with no such folder.

**Fix.** An empty top that no second store sees is not marked while a store that may use it is silent.

**Test.** `TestATopIsMarkedOnlyIfTheStoresAgreeOnIt`.

**Cost.** The first delivery to such a folder waits for that store, or for the operator's mark.
