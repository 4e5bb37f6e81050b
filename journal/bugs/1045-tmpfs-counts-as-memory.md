# With a control group and scratch on tmpfs, a job's files counted as its memory

**Found by** an independent model tester of the core.

**How it showed.** A job that held 2 MB and wrote 60 MB of its `--disk 500MB` failed as out of memory.

**Cause.** The kernel charges tmpfs pages to their writer, and the group's limit was `--memory` alone.

**Fix.** On tmpfs the group's limit includes the job's disk. The sandbox's own watch holds its processes to `--memory`.

**Test.** `TestFilesOnTmpfsAreNotHeldToTheMemoryLimit`, which checks the limit that is set. The first case needs a kernel with the version 2 memory controller, and was not run again.

**Cost.** On tmpfs, `--memory` is watched and not held by the kernel, so a brief excess may pass.
