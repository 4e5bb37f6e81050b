# A write to a sent file through a memory map reaches later jobs

**Found by** an independent model tester of the clients.

**How it showed.** On a pilot whose `--dir` is on tmpfs, five jobs that each double a sent value in place, as `numpy.load(mmap_mode="r+")` does, committed 2, 4, 8, 16 and 32.

**Cause.** The working copy of sent files was judged by its dates. tmpfs changes none when a mapped page is read and then written. `tess.fresh` had the same test.

**Fix.** A pilot tries such a write when it starts. If that leaves the date, it keeps a hash of each sent file, reads the file again before outputs or saves are taken and before the copy is reused, and dates one that has changed. For `tess.fresh`, see [2085](2085-stay-missed-mapped-writes.md).

**Test.** `TestAWriteThroughAMapCountsAsAChange`, `TestADiskDatesEveryWrite`.

**Cost.** On tmpfs each step reads its sent files twice more. On a disk, none.
