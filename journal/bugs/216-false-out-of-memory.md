# A job under its --memory was killed when it started a subprocess

**Found by** an independent model tester of steps and saves.

**How it showed.** A program that held 211 MB of 250 was killed with a peak of 410 MB.

**Cause.** Until its exec, a child of `vfork` has its parent's address space, and both showed all of it.

**Fix.** A process that shares its parent's memory, by `kcmp`, is not counted. An excess must show in two passes, since shares grow while processes end. Where `kcmp` is forbidden, only the second rule helps.

**Test.** `TestAChildInItsParentsMemoryIsNotCountedAgain`.

**Cost.** Two more calls for each process at each look. Not measured.
