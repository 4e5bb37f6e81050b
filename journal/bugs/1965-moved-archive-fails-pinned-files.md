# 1965: a moved archive failed its pinned files

**Found by** an independent model tester of the fixes.

**How it showed.** After `cp -a` to a new disk, every unread file with two names failed.

**Cause.** Only the inode could show that a pinned name had not moved.

**Fix.** The catalogue keeps the names that it was chosen from. If they all have the same bytes, the choice made no difference, and the read goes on.

**Test.** `datasets.TestAPinFailsOnlyANameThatMayHaveMoved`.

**Cost.** Up to nine names in the catalogue for each pinned file, and a reading of each that is no longer a link. If the inode has changed at every origin, and another name has moved too or there are more than eight, nothing tells which name was the link. The jobs then fail, and say to add the file again.
