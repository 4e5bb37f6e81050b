# An image's late script overrode `--env`

**Found by** an independent model tester of the fixes.

**How it showed.** An image had `setup.sh` in `/.singularity.d/env`. Its job committed that script's cut, and not the task's.

**Cause.** Apptainer sets the caller's variables after `99-base.sh`, and reads later scripts afterwards.

**Fix.** The pilot adds a last script that sets them again. To move the late scripts forward would have hidden the task's variables from them.

**Test.** `TestImagesWithRealApptainer`.

**Cost.** The folder of such an image is copied for each run. It is not measured.
