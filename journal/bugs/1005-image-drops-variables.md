# One odd name dropped every variable in an image

**Found by** an independent model tester of the clients, and as 1126 by one of the fixes.

**How it showed** With `--env pt.min=25 --env SYST=up` the job committed with neither. `HOME` and `UID` were dropped singly.

**Cause** Apptainer sets variables with a shell script, which stops at a name that is not a shell's, and it keeps some names to itself.

**Fix** The client refuses such names with an image, and says how to set them in the command. A pilot fails a job that has one from elsewhere, such as a merge, the API or its software. Functions that activation scripts exported are left out of that script.

**Test** `TestATaskFileThatWouldRunOtherwiseIsRefused`, `TestAVariableThatAnImageWouldDropFailsTheJob`.

**Cost** Such tasks must rename the variable, or start with `env`.
