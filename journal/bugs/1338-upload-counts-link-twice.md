# 1338: `dataset upload` counted a file twice through a link

**Found by** an independent model tester of the clients.

**How it showed.** With `latest -> v2` in a folder, a job read 4 lines from 2 files of one line.

**Cause.** The upload followed every link. The fix of 310 covered only the archive.

**Fix.** It takes one name for each inode: one that passes no symlink, if there is any.

**Test.** `client.TestAnUploadTakesAFileOnceHoweverManyLinksLeadToIt`.

**Cost.** A few more look-ups for each file. Hard links count once too, as in the archive.
