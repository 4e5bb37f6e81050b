# Dropped outputs were asked of stores that could not read them

**Found by** an independent model tester of the operators' tools.

**How it showed.** A destination listed only regional stores, and had no `region`. After a change of leader its `--drop-copies` delivery never got a manifest, and an export of the task never ended.

**Cause.** Every store answers for a dropped output. The leader asked the central ones first, and took them for its holders.

**Fix.** The holders of an output that the log gives as dropped are the stores that may use its destination.

**Test.** `TestDroppedOutputsAreReadByTheStoresThatReachThem`.

**Cost.** One more read of a job's record for each delivered job. Not measured.
