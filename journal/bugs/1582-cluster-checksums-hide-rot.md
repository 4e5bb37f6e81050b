# 1582: with XRootD's own checksums, one data server names the hash

**Found by** an independent model tester of the fixes.

**How it showed.** Two origins served one cluster with `xrootd.chksum adler32`. Each file had a sound and a flipped copy. In two runs, 3 and 2 of 48 jobs committed flipped bytes. With one origin none did.

**Cause.** The fix of [1462](1462-one-data-server-named-the-hash.md) compares the data servers at the add only if the archive tells no checksum (`origin/compare.go`), but each server sums its own copy.

**Fix.** An origin compares its data servers before it tells a hash, checksum or not.

**Test.** `origin.TestAnOriginTellsAHashOnlyIfItsDataServersAgree`.

**Cost.** One more reading of each such copy when it is compared. Not measured.
