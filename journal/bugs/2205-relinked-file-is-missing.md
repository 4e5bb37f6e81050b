# A file that is published by a link was missing in a running job

**Found by** an independent model tester of the fixes.

**How it showed.** With `--dir` inside a `--mount`, the site pointed `bad-runs` from `v1/bad-runs` to `v2/bad-runs` and removed `v1`. A running job found 0 of 3 lines and committed. So it did with a link one level down, `exp/calib -> ../v2`.

**Cause.** The fix of 2082 watched only links to folders, and only in the folder that is shown as it was. A deeper link is the host's own, and leads to a `v2` which that view lacks.

**Fix.** A swapped link to a file spoils a run once the old file has gone.

**Test.** `TestASwappedLinkToAFileSpoilsARunOnceTheOldFileHasGone`.

**Cost.** Jobs that never read the file run again too.

**Left open at first.** The deeper link. No fix was built. To find such links takes a walk of the whole mount. To spoil a run at each removed folder misses a site that keeps `v1`, and fails sound work beside scratch folders (1986).

**Since.** Mounts are [shown whole](../mounts.md), and the code and tests named here went with the views that caused this.

**Untraced runs.** A few folders, such as the top of `/etc`, are still rebuilt. After an untraced run the pilot now compares their names with those from before, and discards the run if there is a new one (`TestAnUntracedRunThatMissesWhatTheHostHasAddedIsNotKept`). For `/etc` it does so in every attempt. To do the same for the folder above a job's software [failed sound work](4464-busy-folder-failed-untraced-jobs.md), so that is checked only in the first three, and a later attempt can still miss a name there. Beside such a folder a job may run four times.

A run is now untraced [only on request](201-signalled-runs-commit.md). No new fix was built for the rest: without a tracer, `sleep 9` and a program that looks for the new name leave the same traces.
