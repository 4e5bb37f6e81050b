# 1342: after the upgrade, an old key was refused

**Found by** an independent model tester of the clients.

**How it showed.** A `--condor` or `tess.map` submission under its key from 0.5.0 was taken for another task.

**Cause.** A key's digest covers the files that tess adds, which have changed.

**Fix.** No code changed, and the changelog has a step for it. The refusal is loud and loses nothing. Leaving the files out of the digest would give an old task for a new function.

**Test.** None.

**Cost.** Such a task must be looked up with `tess status`.

**Lapsed.** Release 0.7 refuses the submissions of clients of 0.5.0, so only a key that was used before an upgrade from that release can meet it.
