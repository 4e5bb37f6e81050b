# 2046: after a restore, a file had two contents

**Found by** an independent model tester of backup and restore.

**How it showed.** A file was unread at the backup, was read, and was then replaced by one of the same size. After the restore, jobs over one version committed the old bytes in one region and the new in another. A job over a new version got the old bytes from its pilot's copy.

**Cause.** A restore drops the hash and keeps the file's id. Caches, origins and pilots served what they had under that id, and nobody logged its hash again.

**Fix.** An entry that has no hash and is older than the last restore names that restore, in `File.restore`. An origin hashes and logs such a file again, a cache opens its copy only with the hash that an origin then gives, and a pilot keys its copies by hash and restore.

**Test.** `catalog.TestOnlyAnUnreadEntryFromBeforeARestoreNamesIt`, `origin.TestAHashThatARestoreDroppedIsLoggedAgainBeforeAnyBlockLeaves`, `cache.TestAfterARestore*`, `local.TestACopyFromALostHistoryIsNotTakenForTheRestoredFile`.

**Cost.** A field in the protocol, which is not stored and which release 0.5 ignores. A file that was unread in a restored backup costs each cache a round trip and a block, and its origin may hash it twice. A pilot fetches a file from its cache a second time if one job was bound before its first read and another after.
