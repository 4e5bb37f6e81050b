# `--reuse` trusted a mark that a restore can make stale

**Found by** an independent model reviewer of the design, by reading.

**How it showed.** It was not seen. After a restore, a job whose copies had been dropped could be offered for reuse. The pilot checks what it fetches against the manifest's hash, and runs what it cannot get, so I found no way to a wrong result.

**Cause.** The mark of dropped copies may be newer than the backup.

**Fix.** No job of a task that drops its copies is offered.

**Test.** `TestOutputsWhoseCopiesMayHaveBeenDroppedAreNotReused`.

**Cost.** Such a job cannot be reused in the short time before its delivery either.
