# A job ran out of disk for a shared array, and nothing said why

**Found by** an independent model tester of the fixes.

**How it showed.** A `multiprocessing.RawArray` of 150 MB, within `--memory`, failed with "wrote more than its 10 MB of disk". 0.5.0 committed.

**Cause.** The array is a file with no name in `/dev/shm`, which is on the pilot's disk. Such files count since the fix of 608.

**Fix.** The message and the manual say so. The charge stays: the array does fill the pilot's disk, a named file there always counted, and to exempt it would let any job pass `--disk` again.

**Test.** `TestDiskUsedCountsFilesWithNoNameOrALongOne` holds the charge. The wording has no test.

**Cost.** Such a job must ask for more `--disk` than on 0.5.0.
