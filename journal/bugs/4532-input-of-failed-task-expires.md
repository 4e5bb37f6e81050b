# A failed task's input expired, so it could not be retried

**Found by** an independent model tester of the operators' tools.

**How it showed.** A task with `--keep` was read by another, which failed. The first was removed, and `retry` was refused.

**Cause.** Only open tasks and datasets counted as needing a task.

**Fix.** The leader also counts the sources of every task that has failed, until that is retried with success, or removed. It reads them beside the log, as it does datasets.

**Test.** `TestAFailedTaskKeepsItsInputsFromExpiring`.

**Cost.** Such outputs stay longer. When an expiry is due, the leader reads the progress of all later tasks, at most once a second. Not measured.
