# 1340: an image's `TMPDIR` won over the job's, and its count of threads could not be had

**Found by** an independent model tester of the clients.

**How it showed.** `$TMPDIR` was a folder that is not there. `--env OMP_NUM_THREADS=` gave an empty value, and not the image's 7.

**Cause.** The variables that are made to win over the image's lacked `TMPDIR`, which the sandbox adds later, and had the empty one.

**Fix.** `TMPDIR` is among them. A count of threads that the task sets to nothing is left to the image.

**Test.** `job.TestImagesWithRealApptainer`.

**Cost.** None.
