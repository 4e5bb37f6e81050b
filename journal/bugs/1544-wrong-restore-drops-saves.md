# Restoring an older backup by mistake deleted live jobs' saves

**Found by** an independent model tester of the fixes.
**How it showed.** With a cache down, an older backup ran for five leases before the right one was restored. A held job resumed from nothing. The question of which jobs have ended, added for 802, brought it in.
**Cause.** The leader answered that any task which it did not find had ended.
**Fix.** An unknown task has ended only if it left a trace. A removal now leaves one for the task and each of its retries.
**Test.** `TestATaskThatARestoreSkippedHasNotEndedAndARemovedOneHas`.
**Cost.** A gated field, `Control.leaves_mark`, and a small record for each removed task. Saves of tasks that a restore really dropped, and of retries removed before the upgrade ended, stay until they expire. They take room meanwhile, and hold up a drain if no server takes them. Not measured.
