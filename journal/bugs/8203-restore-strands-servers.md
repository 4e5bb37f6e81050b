# A restore to before a second rotation stranded every server (8203)

**Found by** an independent model tester of 0.9.0. **Fixed.**

**How it showed.** A grid had rotated its key and retired the first. It was backed up, rotated again, and restored with `--backup-only`. No store, cache, relay or origin could join.

**Cause.** A server had two tokens: its first, whose key was retired, and its newest, whose key the backup lacks. The one in between had been overwritten.

**Fix.** A server keeps its token as each of the last 16 keys signed it, and tries those when the leader refuses the newest. They are one token with one id, so a revocation ends them all.

**Cost.** A few hundred bytes for each key in the server's identity. A server that has not run this release since before the rotation lacks the token, and needs a new one as before.

**Test.** `e2e.TestServersReturnToABackupFromBetweenTwoRotations`.
