# Software covered a later version of itself

**Found by** an independent model tester of the fixes.

**How it showed.** Version 1.2 named the link `current`. Once that led to 1.3, jobs read 1.2's files in 1.3's folder.

**Cause.** The fix of 4463 made the link its second path, and the mount followed it.

**Fix.** A pilot refuses two paths that a link now leads to different folders.

**Test.** `TestSoftwareDoesNotCoverTheVersionToWhichItsLinkHasMoved`.

**Cost.** Such software must be added again for that site.
