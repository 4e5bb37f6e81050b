# 3122: An interrupted export to an XRootD URL with two slashes never ended

**Found by** an independent model tester of remote storage.

**How it showed.** It stayed delayed, with "409 Conflict" to the removal of its parts.

**Cause.** A cleaned link was compared with an uncleaned path.

**Fix.** One function lists WebDAV folders, and cleans both.

**Test.** `TestRealXRootDIsTidiedThroughADoubleSlash`

**Cost.** None.
