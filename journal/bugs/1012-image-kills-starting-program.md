# In an image, a saving program was killed while it started

**Found by** an independent model tester of the clients.

**How it showed.** With `--save-every 2s`, a program that needs 4 s to set its handler was killed again and again.

**Cause.** The pilot asked Apptainer's parent process whether it listened, and that catches every signal.

**Fix.** It asks the first process below that one which has another root and another executable.

**Test.** `TestImagesWithRealApptainer`.

**Cost.** A few more looks at `/proc` before a run's first signal. Not measured.
