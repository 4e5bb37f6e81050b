# A finished step's damaged output was merged

**Found by** an independent model tester of the pilots.

**How it showed.** The kernel failed to write back a step's output, and later dropped its pages. The job committed 8 MB of zeros. A rotten block did the same, in an output or in a log.

**Cause.** An output that had left its sandbox was known only by its size and date, and a log by nothing.

**Fix.** Every `Stamp` now has sums, and the pilot cannot read such a file to its end if it has changed. Outputs and saved state are summed when they are taken, and logs as they are printed. A merge's parts are read again after it.

After it has read an output, the pilot asks the kernel whether any write-back of that file has failed, which covers the time before the program ended. It uses `sync_file_range`, which waits and starts no write. I rejected `fsync`, which would force every short job's output to a disk that it otherwise never reaches.

**Test.** `TestAnOutputThatRotsAfterItsStepIsNotKept`, `TestALogThatRotsIsNotKept` and `TestNoReaderGetsAllOfAFileThatHasChanged`. A write-back that fails while the program runs needs root and a loop device. I tried that on a whole grid, and the job ran again.

**Cost.** Each large output is read once more, and a part twice. Speed is not measured.
