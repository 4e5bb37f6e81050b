# 305: rotten bytes named a file's hash

**Found by** an independent model tester of the archives.

**How it showed.** Jobs committed from a flipped copy, though the archive's adler32 or the other origin disagreed.

**Cause.** The server's adler32 served only to save a second reading, and other copies were never looked at.

**Fix.** The server's adler32 is binding. Before a file with no adler32 gets its hash, every other copy that can be read is hashed, through the leader, and must agree.

**Test.** `origin.TestTheArchivesOwnChecksumIsBinding`, `userapi.TestEachVersionGivesItsOwnBytes`.

**Cost.** One reading of each copy at a file's first use; with two origins that replaces the second reading of one. A frozen origin delays it by 5 s. New calls `Replicas.Compare` and `Archive.Hash`.

**Still open.** A copy whose origin is down or silent has no say, since a dead origin must not stop reads.
