# 8823: a cache's disk that allocated room but failed every write was never set aside

**Found by** an independent model tester, who made every `pwrite` of one cache fail. 21 of 30 jobs waited beside a sound cache, the origin sent the same blocks again and again, and `grid --check` passed. 0.9.0 has it too.

**Cause.** A disk is set aside when its writes have failed for a quarter of a lease. Each run first allocates its room, and that success ended the series.

**Fix.** Only blocks that were written end a series of failures, or the probe's write. A failure to allocate still counts against the disk.

**Test.** `TestOnlyAGoodWriteEndsASeriesOfFailures`.

**Cost.** None is known.
