# 2186: after a restore, first blocks passed the cap of a region's link

**Found by** an independent model tester of the fixes to storage and restore.

**How it showed.** Files of 64 KiB came at 2.52 MB/s under a cap of 1.25.

**Cause.** As in 2184: the request for a file's hash did not wait its turn on the link.

**Fix.** That of 2184.

**Test.** `cache.TestAfterARestoreTheCapHoldsForTheBlocksThatBringHashes`.

**Cost.** The block that brings the hash is still not kept, so an unread file of one block takes twice its size of the link, once.
