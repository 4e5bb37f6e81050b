# A job that fills its own tmpfs fails as if the pilot's disk were full

**Found by** an independent model tester of tracing.

**How it shows.** A job mounts a small tmpfs in a namespace of its own, and fills it. Every attempt is discarded.

**Cause.** The tracer takes any `ENOSPC` from a file for the machine's fault.

**Fix.** None was built. To pass over mounts that the job has made would also pass over Apptainer's, whose size the site sets, and a program that ignores the error would commit a short result.

**Test.** `TestAProgramThatFillsItsOwnTmpfs`, expected to fail.

**Cost.** None.
