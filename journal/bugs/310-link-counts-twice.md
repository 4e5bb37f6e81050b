# 310: a link counted each file twice

**Found by** an independent model tester of the archives.

**How it showed.** With `latest -> v2` in a folder, 3 files gave 6 results.

**Cause.** Only loops were looked for.

**Fix.** Origins send each file's inode, and the leader keeps one path of each after it has applied the patterns: one that passes no symlink, if that is known.

**Test.** `userapi.TestADatasetIsWholeOrRefused`.

**Cost.** Nine bytes for each listed file. Hard links count once too.

**Still open.** A list with sizes is the user's word, and servers other than XRootD tell no inodes. More than 20,000 named paths are compared 20,000 at a time.
