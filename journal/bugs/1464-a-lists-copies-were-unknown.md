# 1464: a list's files were read from one copy, though the grid had two

**Found by** an independent model tester of the fixes.

**How it showed.** Files were added from a list with sizes while both origins were up. One went down, and jobs committed from the flipped copies of the other.

**Cause.** Origins were asked only about files that had been read, so no copy of a new file was known, or waited for.

**Fix.** With several origins, they are also asked about new files with no adler32. Those are then compared as if they had been added by path.

**Test.** `datasets.TestTheCopiesOfAListsFilesHaveTheirSay`.

**Cost.** Up to 10 s more for each 20,000 such files, and up to 10 s to compare a small dataset. Not measured.

**Still open.** A copy that its origin does not tell of within those 10 s stays unknown, like that of an origin that is down: see [305](305-rotten-copy-names-hash.md).
