# 7005: a large output was sent for ever to a server that answers late

**Found by** an independent model tester of the stores.

**How it showed.** A WebDAV server that copies a body after it has arrived got the same 250 MB seven times in 130 s.

**Cause.** The leader gives up an order that shows no progress for a lease. A folder's sync and S3's joining of parts counted as progress for a time, but the wait for the answer to a `PUT` or `MOVE` did not.

**Fix.** All four go through `Folder.settle`, which allows a second for each 4 MiB. Each time that a file's wait is given up, its next is twice as long and 10 s longer, up to four times. So no one guess of a server's speed has to be right.

**Test.** `destination.TestAServerThatIsSlowToAnswerGetsALargeFileAndASilentOneIsGivenUp`.

**Cost.** After four silences, a server that never answers holds an order for 11 minutes, and 4 s more for each MiB, before the store tries again.
