# A closed repository's folder cost jobs their tries

**Found by** an independent model tester of the fixes; the fix of 1282 was incomplete.

**How it showed.** Under a root pilot with `--cvmfs REPO=FOLDER`, of mode 0700 and on another disk, each job failed three times.

**Cause.** Only `--mount` folders were checked at the start.

**Fix.** All folders that a job may be shown are checked, Apptainer's too.

**Test.** `TestAClosedFolderOnTheWayKeepsASecret`.

**Cost.** Such a pilot does not start until the folder is opened.
