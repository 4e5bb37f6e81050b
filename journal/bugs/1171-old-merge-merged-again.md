# Merging an old merge showed its source

**Found by** an independent model tester of the fixes.

**How it showed.** A stranger merged a merge that 0.5.0 had logged, and read the environment and sent files of its source.

**Cause.** Only `show`, `get` and `run-local` checked the source of such a merge.

**Fix.** So does all that builds on a task: a merge, a chain and a dataset.

**Test.** `TestNothingIsBuiltOnAnOldMergeByAStrangerToItsSource`.

**Cost.** A read of the task's record.
