# A disk with no inodes left was not seen as full

**Found by** an independent model tester of the core.

**How it showed.** A job committed 4 of its 8 files.

**Cause.** Only free blocks were counted.

**Fix.** Inodes are too, and the pilot tries a write: see [the full disk](206-full-disk-short-output.md).

**Test.** `TestNothingIsKeptOfARunDuringWhichTheDiskWasFull` covers what follows a finding. The finding itself needs a file system of its own, and was checked only with the tester's script.

**Cost.** None beyond that.
