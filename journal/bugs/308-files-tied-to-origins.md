# 308: files were tied to their first origins

**Found by** an independent model tester of the archives.

**How it showed.** A later replica was never used, and retiring an origin by the guide stranded its files while the check passed.

**Cause.** Caches asked only the origins in an entry, others refused, and the check took any origin as a stand-in.

**Fix.** Caches ask an entry's origins first and then the rest. Only one that is known to lag may not name the hash. While an origin is down or draining, the leader looks for a dataset's file that no other has, and the check fails on it.

**Test.** `datasets.TestAnyOriginWithTheFileWillDo`.

**Cost.** While an origin is down or draining, the others are asked about each file that is not known to be theirs, and the check fails until they have answered. Not measured.
