# 8105: `tess rm --state failed` removed a task that was done by then

**Found by** an independent model tester.

**How it showed.** The command listed a failed task and asked. A retry from another window made the task done, and the answer removed it with its outputs.

**Cause.** Only the client knew the state that the user had meant, and it looked once, before the question.

**Fix.** The request carries the states. The leader checks them while it holds the lock that keeps the task from being retried, and refuses with the present state. A second look by the client would have left the time for which a request may be repeated.

**Test.** `userapi.TestRemovalByStateSparesATaskThatHasLeftIt`.

**Cost.** None. A leader of release 0.9 ignores the field.
