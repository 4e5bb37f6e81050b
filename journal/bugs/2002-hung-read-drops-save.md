# 2002: reads that hung on a cache made a resumed job start from nothing

**Found by** an independent model tester of the core.

**How it showed.** The save was whole and listed, but its reads hung. After about a lease the job started afresh, however much work was at stake.

**Cause.** A fetch that failed was waited for, as in [1304](1304-read-error-drops-save.md), but one that was silent was dropped after three tries.

**Fix.** Silence is waited for as a failure is. Where the leader hears the server, the job is first given back, so that other pilots can try.

**Test.** `checkpoint.TestASaveWhoseReadsHangForAWhileIsWaitedFor`.

**Cost.** If the disk never heals, the job waits for as long as the work at stake took.
