# A job's inputs evicted each other on one of a cache's disks

**Found by** an independent model tester of the fixes for regions.

**How it showed.** On four empty disks of 32 MB, a job of six files of 15.5 MB stayed queued while they were fetched 5 to 14 times.

**Cause.** The first fix of [3607](3607-many-disks-refetch.md) counted all that was not pinned as room, and a waiting job's inputs are not pinned. It also spread only files of over half a disk, so each of these disks held just one.

**Fix.** A new file goes where it would evict no file that a job needs, if there is such a disk. Files of over an eighth of each disk are spread. The job now commits, and each file is sent once.

**Test.** `TestFilesThatFitTheDisksTogetherEvictNoneOfEachOther`.

**Cost.** That of 3607, for more files on very small disks. Stripes go to the disks in turn, so spread files are fetched again when the list of disks changes.
