# With `--reuse`, a program that stayed up served another task

**Found by** two independent model testers, of the pilots and of whole analyses.

**How it showed.** Two tasks with `--stay-up --reuse` differed only in `--with`, `--slices` or the dataset's version. The second ran in the first one's process and committed its numbers, and later tasks reused those.

**Cause.** The pilot had its own list of what makes two starts of a program the same. That told tasks apart only through `TESS_TASK` in the environment, which `--reuse` withholds.

**Fix.** Package `sameness` now has the one table of the fields of a task and a binding, and says of each whether it is in the key of a step, of a job and of a process. The leader and the pilot both use it. A field that is not listed is in every key. A task with both options asks for a pilot of this release.

A pilot marks a result as vetted unless it took up a save, a part or an offer that lacks the mark, and only vetted results are reused. I rejected distrusting only `--stay-up` tasks, since pilots of 0.7 had other ways to commit a wrong result. I also rejected a mark on the task, since a new task can run on an old pilot.

**Test.** `TestAProgramThatStaysUpServesOnlyWhatWouldStartItAlike`, `TestEveryFieldIsClassified`, `TestWhatAPilotOfRelease07MadeIsNotReused`, `TestWorkThatGoesOnFromAnOldPilotsSaveIsNotVetted` and `TestReuseWithStayUpAvoidsPilotsOfRelease07`.

**Cost.** After the upgrade, each `--reuse` task runs in full once more. Reports, offers and saves have one more field, which older programs ignore. Speed is not measured.
