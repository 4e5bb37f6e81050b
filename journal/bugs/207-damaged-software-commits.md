# Damaged software, images, sent files or inputs gave wrong results, job after job

**Found by** an independent model tester of the documented limits.

**How it showed.** After a write to a file of an unpacked tree, 4 of 4 later jobs committed wrong results. An input or a sent file did the same if its date was kept.

**Cause.** Trees were never checked again, and other files only by size and date.

**Fix.** Each has a guard with checksums, which is asked after every run. It reads again what has a new ctime. To find a device's change it reads everything before a run's work leaves the machine: software, and inputs that the next step reads too, in the background, in the run's probation, while later steps go on, and other inputs at once. Runs that end together share one read. A new tree takes a file from an older one only if the bytes match.

**Test.** `TestNothingMadeFromDamagedSoftwareIsKept`, `TestNothingMadeFromARottenInputIsKept`, `TestACopyOfARottenSentFileIsNeverUsed`, `TestAGuardFindsWhatOnlyTheBytesShow`, `TestNothingIsKeptOfAShortRunWithRotInLargeSoftware`, `TestNothingIsKeptOfAShortRunWithRotInALargeInput`.

**Cost.** One `lstat` of each file of the software after each step, and one more read of a tree when it is unpacked. A tester measured that with software of 60,000 files: 60 tiny jobs took 8.7 s, against 0.55 s on 0.5.0.
Each save and result also waits for one or two full reads of the software, and for one of its inputs. On a busy machine with four cores and all in memory, a read took about 4 s for 60,000 files of 1.2 GB in all, and 0.3 s for each GiB of one file.
A save on notice is lost if those reads outlast the notice, and the job goes on from the one before. A program whose interval is under sixteen reads waits at each save.

**Not covered.** A change to a job's own copy of a sent file, and a device that answers wrongly only once.

**Why no reading can find the last.** The program's read and the pilot's are two reads, and a device may answer only the first wrongly. The check would have to lie in the program's own read path: in fs-verity or dm-verity, which the machine's owner must set up, or in FUSE, which many sites forbid.
