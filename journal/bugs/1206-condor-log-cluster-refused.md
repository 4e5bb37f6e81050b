# A submit file was refused for a value that no job sees

**Found by** an independent model tester of the fixes.

**How it showed** A file with two executables and `log = job.$(Cluster).log`, which 0.5.0 ran, was refused.

**Cause** The fix of 417 checked every keyword against HTCondor's value, also those that are thrown away.

**Fix** Keywords that only get a note, and `batch_name`, may use `$(Cluster)` anywhere, and may be emptied.

**Test** `TestValuesThatNoJobSeesRefuseNothing`.

**Cost** None.
