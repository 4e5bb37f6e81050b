# 307: backslashes left an S3 archive

**Found by** an independent model tester of the archives.

**How it showed.** `..\private\x` read an object outside the prefix on SeaweedFS.

**Cause.** Paths were checked at slashes only, and that server takes a backslash for one.

**Fix.** On every remote archive, `..` between backslashes is refused.

**Test.** `archive.TestBackslashesDoNotLeaveARemoteArchive`.

**Cost.** None.
