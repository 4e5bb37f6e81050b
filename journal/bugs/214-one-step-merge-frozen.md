# A one-step job's merge was frozen for five minutes

**Found by** an independent model tester of steps and saves.

**How it showed.** A merge of 10 s took 303 s.

**Cause.** The pilot saved the step before the merge, and waited for that save, for which the leader had given it no capability.

**Fix.** The leader gives one to every job with a merge. Under an older leader the pilot does not save there.

**Test.** `TestASoleStepIsSavedBeforeItsMergeOnlyIfItMayBe`.

**Cost.** None.
