# 2006: a cache whose reads hung kept the readers of cold files

**Found by** an independent model tester of the core.

**How it showed.** The cache stepped aside, yet 5 of 8 jobs with `--send` failed at `max_wait` beside a sound cache, and `tess cat` never ended.

**Cause.** A request that had once waited for a block got heartbeats to its end, also while it hung in reading that block back.

**Fix.** A request's heartbeats end when the cache steps aside.

**Test.** `cache.TestAReaderThatHasWaitedLeavesACacheWhoseReadsHang`.

**Cost.** None known.
