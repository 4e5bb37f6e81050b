# `software add` hung on a disk that the software's files only mention

**Found by** an independent model tester of the pilots' fixes, by reading.

**How it showed.** A file named a path on a FUSE mount whose server was stopped. The command did not end in 45 s, nor on `SIGTERM`.

**Cause.** The search for the folder's other paths, which is new in this release, asks for each such path with no deadline.

**Fix.** It waits 30 s for each, and can be interrupted. A path that does not answer might be one of the folder's, so the command then refuses and names it. With `--at` it goes on without that disk's paths.

**Test.** `TestAPathOnAHungDiskDoesNotHoldUpSoftware`.

**Cost.** Software that names a disk which takes over 30 s to answer needs `--at`.
