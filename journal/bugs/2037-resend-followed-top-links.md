# `retry --send .` failed a waiting merge over a link into CVMFS

**Found by** an independent model tester of the clients.

**How it showed.** The merge did not get the new files, and failed when it started.

**Cause.** For a merge, each name at the top is sent by itself, and what is so named is followed.

**Fix.** A link that the merge already has is left. At first it was compared with the task's, which left a merge with a stale copy (2151, found by an independent model tester of the fixes).

**Test.** `client.TestAWaitingMergeKeepsTheLinksAtTheTopOfAResentFolder`.

**Cost.** None. A new or changed link at the top is still followed; if that fails, the retry warns and the merge fails by name.
