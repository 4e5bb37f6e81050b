# An Apptainer that nobody asked for stopped a pilot

**Found by** an independent model tester of the fixes; the fix of 1528 caused it.

**How it showed.** A root pilot exited when the Apptainer on its PATH had a prefix of mode 0750 on another disk. 0.5.0 ran jobs without images there.

**Cause.** The check of what jobs may be shown treated a program that was only found like one that was named.

**Fix.** If the check passes without it, the pilot logs why and goes on without the tag. With `--apptainer` or `--tag apptainer` it still refuses to start.

**Test.** `pilot.TestAnApptainerThatCannotBeShownStopsOnlyAPilotThatAskedForIt`.

**Cost.** Such a pilot takes no job with an image.
