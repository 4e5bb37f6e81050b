# In an image, software lost its variables and its place on PATH, and sent programs were not found

**Found by** an independent model tester of the commands.

**How it showed.** Jobs committed with the image's `LHAPDF_DATA_PATH`, programs and thread counts.

**Cause.** Only `--env` was given to Apptainer in the way that wins over the image, and a `PATH` given so replaced the software's.

**Fix.** All the job's variables are. The working directory comes last on `PATH` if the program is a sent file.

**Test.** `TestImagesWithRealApptainer`.

**Cost.** An image's own `OMP_NUM_THREADS` and the like no longer hold; `--env` sets them.
