# A file that is published by a link was missing in a running job

**Found by** an independent model tester of the fixes.

**How it showed.** With `--dir` inside a `--mount`, the site pointed `bad-runs` from `v1/bad-runs` to `v2/bad-runs` and removed `v1`. A running job found 0 of 3 lines and committed. So it did with a link one level down, `exp/calib -> ../v2`.

**Cause.** The fix of 2082 watched only links to folders, and only in the folder that is shown as it was. A deeper link is the host's own, and leads to a `v2` which that view lacks.

**Fix.** A swapped link to a file spoils a run once the old file has gone.

**Test.** `TestASwappedLinkToAFileSpoilsARunOnceTheOldFileHasGone`.

**Cost.** Jobs that never read the file run again too.

**Left open at first.** The deeper link. No fix was built. To find such links takes a walk of the whole mount. To spoil a run at each removed folder misses a site that keeps `v1`, and fails sound work beside scratch folders (1986).

**Since.** Mounts are [shown whole](../mounts.md), and the code and tests named here went with the views that caused this.

**Untraced runs.** A few folders, such as the top of `/etc`, are still rebuilt. After an untraced run the pilot now compares their names with those from before, and discards the run if there is a new one (`TestAnUntracedRunThatMissesWhatTheHostHasAddedIsNotKept`). For `/etc` it does so in every attempt. To do the same for the folder above a job's software [failed sound work](4464-busy-folder-failed-untraced-jobs.md), so only the first three attempts are discarded for any new name. Beside such a folder a job may run four times.

**Later attempts.** I had argued that without a tracer, `sleep 9` and a program that looks for the new name leave the same traces. That was wrong: the kernel's cache of names keeps failed lookups too, and `openat2` with `RESOLVE_CACHED` asks it without adding to it.
A tmpfs keeps none, so the folder is now rebuilt on the sandbox's own disk, if that is local. From the fourth attempt on, a new name discards the run unless the cache lacks it and still has a witness, which is a name that was missed before the program began.
The cache drops the oldest first, so a name that was looked for should outlast the witness. That order holds within one memory node, which is why the first three attempts do not rely on it.

On a real grid beside a folder that gained a name every 0.5 s, a sound job committed at its fourth attempt as before. One that read through a link which was moved during its fourth ran again and committed the new bytes; before, it committed "No such file".
Tests: `TestALateUntracedAttemptThatMissesWhatTheHostHasAdded`, `TestANewNameThatNoProgramHasLookedForIsPassedOver`.

**Its cost.** Where the cache cannot say, the run is discarded: with `--dir` on a tmpfs or a network's disk, before Linux 5.12, or once a shortage of memory has dropped the witness. An untraced job there fails with the cause if that folder gains a name during every attempt, which is what is left of [4464](4464-busy-folder-failed-untraced-jobs.md).
