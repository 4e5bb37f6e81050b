# 314: with two origins, a replaced file's stale entry had no way out

**Found by** an independent model tester of the journal's loose ends.

**How it showed.** A file was replaced on two XRootD servers with its size and date kept. Adding it again gave the old entry, even after a job had failed on it.

**Cause.** Equal sizes and dates counted as proof of one file.

**Fix.** That of [304](304-new-version-old-bytes.md), after which the tester's script passes.

**Test.** `datasets.TestEachVersionGivesItsOwnBytes` holds the rule, and `datasets.TestAFileReplacedAtTwoXRootDServersGivesItsNewBytes` has the case.

**Cost.** As there.
