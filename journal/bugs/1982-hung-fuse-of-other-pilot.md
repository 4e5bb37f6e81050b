# A FUSE disk that never answers keeps a pilot from leaving

**Found by** an independent model tester of pilots.

**How it showed.** Another pilot's folder lay on a disk whose server takes requests and answers none. The pilot ignored SIGINT, and a job with a new image hung.

**Cause.** No signal ends such a request, so the supervisor that looked at the folder could not exit, and the pilot waited for it.

**Fix.** The pilot waits 2 s for such a supervisor, and reaps it when the disk answers. Its own pruning of the roster does not look at another FUSE disk.

**Test.** `TestASandboxEndsThoughADiskNeverAnswers`.

**Cost.** While the disk hangs, each sandbox leaves a process, with its namespaces, that runs nothing.
