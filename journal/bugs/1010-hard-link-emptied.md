# `retry --send` emptied a bundle's hard link

**Found by** an independent model tester of the clients.

**How it showed** A tar file with two names for one file failed its jobs, and after a retry they committed with one name empty.

**Cause** The client took every unknown kind of entry for a file, and the pilot refused hard links.

**Fix** Both copy a hard link's target, skip the global header that `git archive` writes, and refuse other kinds.

**Test** `TestAHardLinkInABundleKeepsItsBytes`, `TestABundlesHardLinkIsACopy`.

**Cost** None.
