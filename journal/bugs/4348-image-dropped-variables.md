# An unpacked image dropped all of a job's variables

**Found by** an independent model tester of the clients.

**How it showed.** An image had a script of its own in `/.singularity.d/env`, and none of Apptainer's. Its jobs got neither `--env` nor `TESS_JOB`, and committed.

**Cause.** If that folder exists, Apptainer sets the caller's variables only after it has read `99-base.sh` there. Its `action_script.sh` shows so.

**Fix.** The pilot shows such an image a copy of the folder, with an empty script of that name. To refuse the image would have failed jobs that need no variable.

**Test.** `TestImagesWithRealApptainer`.

**Cost.** Each run looks at that folder. It is not measured.
