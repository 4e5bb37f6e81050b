# Short `--stay-up` jobs escaped `--disk`

**Found by** an independent model tester of the pilots.

**How it showed.** Jobs of under a second left temporary files, and held 459 MB under `--disk 20MB`.

**Cause.** The disk was measured only during a run that lasted a second.

**Fix.** It is measured after a step too. If it is too full, and earlier steps have used the directory, the step runs again in a clean one. So a job fails only for its own files.

**Test.** `TestShortStepsOfAProgramThatStaysUpAreHeldToItsDisk`.

**Cost.** The folders are listed once more for each job. That is not measured.
