# 1463: a mirror's checksum passed its old bytes for the new version

**Found by** an independent model tester of the fixes.

**How it showed.** A replaced file was added from a list while its main origin was down. A mirror whose server tells adler32s gave the old bytes.

**Cause.** With the server's adler32, a first read waited for nobody. But that shows only that the copy is whole.

**Fix.** If a list has put the entry in place of one that was read, the first read waits for the other origins, checksum or not.

**Test.** `datasets.TestAChecksumDoesNotShowThatAMirrorIsCurrent`.

**Cost.** Such jobs wait until the origin is back or drained. [1583](1583-unread-file-gets-old-bytes.md) made this the rule for every file.
