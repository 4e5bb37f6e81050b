# 4451: a file with no entry in a sample counted as failed

**Found by** an independent model tester of the fixes.

**How it showed.** With `--skip-failed 1`, a job of one bad file and one such file failed its task.

**Cause.** If no run of a job had worked, all its steps counted as left out. Since the fix of 4029 such a file has no run.

**Fix.** Only the steps of files that had a failure do.

**Test.** `saves.TestAFileWithNoEntryInASampleIsNotLeftOutBesideABadOne`.

**Cost.** None.
