# 1342: after the upgrade, a waiting merge failed for braces, and an old key was refused

**Found by** an independent model tester of the clients.

**How it showed.** A merge that 0.5.0 had accepted, with `H_{T}.pdf` in its command, failed at its start. A `--condor` or `tess.map` submission under its old key was taken for another task.

**Cause.** Braces are checked when a waiting task's labels become known. A key's digest covers the files that tess adds, which have changed.

**Fix.** No code changed, and the changelog has a step for each. Both refusals are loud and lose nothing. Leaving out the check would let a misspelt placeholder commit as text, and leaving the files out of the digest would give an old task for a new function.

**Test.** None.

**Cost.** Such a task must be submitted again with `--text`.
