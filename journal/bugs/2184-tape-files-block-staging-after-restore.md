# 2184: after a restore, files on tape held up everybody's staging

**Found by** an independent model tester of the fixes to storage and restore.

**How it showed.** One user's 200 unread files were on tape. Another's job over a file on disk waited for them, and `why` did not name the tape.

**Cause.** The fix of 2046 asked an origin for a file's hash in a way of its own, which never heard of a stall.

**Fix.** It asks as any run does.

**Test.** `cache.TestAfterARestoreFilesThatWaitForTheirArchiveHoldUpNoOthers`.

**Cost.** A reader does not join a request that staging has made, so a file's first block may be sent once more.
