# 8881 and 8882: two faults of the signatures that a pull's bindings share

**Found by** an independent model tester, in reading [that change](../leader-speed.md). Both were shown by unit tests only, and neither was in a release. **Fixed.**

**How they showed.** A store that was shown one token could make the token beside it, which might be another user's, and another store took it (8881).
A pull of jobs with 100 files in a `--with` had 940 kB, where the relay had asked for 100 (8882).

**Causes.** A token carries its path in a hash tree, and a store has the key that ends a token. The leaves are hashes of claims that are easy to guess, so one path gives away others. That did no harm while a tree held one job's tokens.
A binding is measured before its tokens are signed, and the allowance for those left out second inputs and packs.

**Fixes.** In a tree that several jobs share, each path begins with a random sibling. Servers of release 0.9 check such a path as any other. The allowance counts every token that is still empty.

**Tests.** `TestAStoreCannotWorkOutATokenFromItsNeighbourInATree`, `TestBindingsShareSignaturesOnlyIfTheRelayHasRoom` and `TestAPullOfJobsWithSecondInputsKeepsToItsRoom`.
New matchmakers also ran 443 tasks with software, second inputs and merges on pilots of 0.9, through two failovers, a restore, and the upgrade of the other servers. Every output was right.

**Cost.** A token whose signature is shared is 43 bytes longer, and takes one more hash. Its time was not measured.
