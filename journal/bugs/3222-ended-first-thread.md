# A program whose first thread had ended escaped `--memory`

**Found by** an independent model tester of the pilots.

**How it showed.** With no control group, such a program held 800 MB under `--memory 50MB`.

**Cause.** The kernel shows no memory for a thread that has ended, and only the first was read.

**Fix.** Another of the process's threads is read in its place.

**Test.** `TestAProgramWhoseFirstThreadHasEndedIsHeldToItsMemory`.

**Cost.** One more small read for each process at each look. That is not measured.
