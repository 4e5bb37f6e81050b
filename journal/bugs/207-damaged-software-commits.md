# Damaged software, images, sent files or inputs gave wrong results, job after job

**Found by** an independent model tester of the documented limits.

**How it showed.** After a write to a file of an unpacked tree, 4 of 4 later jobs committed wrong results. An input or a sent file did the same if its date was kept.

**Cause.** Trees were never checked again, and other files only by size and date.

**Fix.** Each has a guard with checksums, which is asked after every run. It reads again what has a new ctime, and everything as often as 2% of the time allows. A new tree takes a file from an older one only if the bytes match.

**Test.** `TestNothingMadeFromDamagedSoftwareIsKept`, `TestNothingMadeFromARottenInputIsKept`, `TestACopyOfARottenSentFileIsNeverUsed`, `TestAGuardFindsWhatOnlyTheBytesShow`.

**Cost.** One `lstat` of each file of the software after each step, one more read of a tree when it is unpacked, and one of each input for each job. A tester measured it with software of 60,000 files: 60 tiny jobs took 8.7 s, against 0.55 s on 0.5.0, or about 0.14 s more for each run.

**Still open.** A device that changes a large file's bytes is found only at the next full read, and one that changes a job's own copy of a sent file is not.
