# 1462: one data server's copy named a file's hash

**Found by** an independent model tester of the fixes.

**How it showed.** With two origins on one XRootD cluster, jobs committed from a flipped copy.

**Cause.** `dataset add` logs the hash on which the origins agree, and each read only the copy that the cluster's manager picked.

**Fix.** Without a checksum, an origin hashes the copy on each data server before it tells a hash, and says so if they differ.

**Test.** `origin.TestAnOriginTellsAHashOnlyIfItsDataServersAgree`.

**Cost.** One more reading of each such copy when it is compared. Not measured.
