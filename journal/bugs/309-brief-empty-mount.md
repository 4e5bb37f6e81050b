# 309: a mount that was empty for seconds failed jobs for good

**Found by** an independent model tester of the archives.

**How it showed.** Jobs failed with a missing input while the archive's disk was away.

**Cause.** Any "not found" was taken for final.

**Fix.** That of [301](301-missing-without-proof.md): missing needs proof, and without it the job waits.

**Test.** `archive.TestMissingNeedsProof`.

**Cost.** As there.
