# After a restore the check passed over outputs that no store had

**Found by** an independent model tester of the operator's tools.

**How it showed.** A task that was half done at the backup, and removed since, ran on to "done" after the restore. `get` lacked its earlier jobs, and the check named nothing.

**Cause.** The leader skipped its audit, since the stores remembered a clean one from the history that the restore had undone.

**Fix.** A store that lifts tombstones changes its generation, and says so until it has been told of a clean audit. The leader then compares every committed output.

**Test.** `TestAStoreAsksForAnAuditOnceARestoreHasLiftedTombstones`, `TestAnAuditFromBeforeARestoreIsNotTrusted`.

**Cost.** A survey and a whole audit after each restore. One optional field.
