# Damaged software, images, sent files or inputs gave wrong results, job after job

**Found by** an independent model tester of the documented limits.

**How it showed.** After a write to a file of an unpacked tree, 4 of 4 later jobs committed wrong results. An input or a sent file did the same if its date was kept.

**Cause.** Trees were never checked again, and other files only by size and date.

**Fix.** Each has a guard with checksums, which is asked after every run. It reads again what has a new ctime, and everything if that takes at most 20 ms or 2% of the run, or else as often as 2% of the time allows. A new tree takes a file from an older one only if the bytes match.

**Test.** `TestNothingMadeFromDamagedSoftwareIsKept`, `TestNothingMadeFromARottenInputIsKept`, `TestACopyOfARottenSentFileIsNeverUsed`, `TestAGuardFindsWhatOnlyTheBytesShow`.

**Cost.** One `lstat` of each file of the software after each step, up to 20 ms or 2% of each run for reading, one more read of a tree when it is unpacked, and one of each input for each job. A tester measured it with software of 60,000 files: 60 tiny jobs took 8.7 s, against 0.55 s on 0.5.0, or about 0.14 s more for each run.

**Still open.** After a run that is shorter than 50 reads of its software or input, a device's change of the bytes is found only at the next full read (`TestAGuardFindsRotInLargeFilesAfterAShortRun`). A change to a job's own copy of a sent file is not found.
Reading everything after every run would narrow that. It was measured, on a busy machine with four cores and all in memory: about 4 s after each step for 60,000 files of 1.2 GB in all, against 0.5 s now, and 0.3 s for each GiB of one file. Short steps would spend nearly all their time on it, so it was not kept. Doing it once for each job would not do, since the steps have been saved by then.

**Why no reading can close it.** The program's read and the pilot's are two reads, and a device may answer only the first wrongly. The check would have to lie in the program's own read path: in fs-verity or dm-verity, which the machine's owner must set up, or in FUSE, which many sites forbid.
