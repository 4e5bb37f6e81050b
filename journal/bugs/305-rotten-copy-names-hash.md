# 305: rotten bytes named a file's hash

**Found by** an independent model tester of the archives.

**How it showed.** Jobs committed from a flipped copy, though the archive's adler32 or the other origin disagreed.

**Cause.** The server's adler32 served only to save a second reading, and other copies were never looked at.

**Fix.** The server's adler32 is binding. Before a file with no adler32 gets its hash, every other copy that can be read is hashed, through the leader, and must agree.

**Test.** `origin.TestTheArchivesOwnChecksumIsBinding`, `datasets.TestEachVersionGivesItsOwnBytes`.

**Cost.** One reading of each copy at a file's first use; with two origins that replaces the second reading of one. A frozen origin delays it by 5 s. New calls `Replicas.Compare` and `Archive.Hash`.

**Second fix.** A copy whose origin was down had no say. Now a file with no checksum gets its hash only once each origin that has been seen with it has been heard, or is drained. So that one origin can still stand in for another, `dataset add` compares new files at once if they have at most 4 GiB, for up to 10 s, and logs their hash. `datasets.TestACopyThatIsKnownOfHasItsSay` shows both.

**Its cost.** Availability: the first read of a file that has no checksum, and was not compared when it was added, waits while another of its origins is away. Small datasets at several origins are read when they are added. New fields in `HashResponse` and `CompareResponse`.

**Beyond any fix.** A copy that tess has never been told of, as with a list that is added while its origin is down, is to the grid a file with one copy. Only an adler32 can show that to be rotten.
