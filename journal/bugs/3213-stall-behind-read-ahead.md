# A stall behind read-ahead counted against `--time`

**Found by** an independent model tester of streamed columns.

**How it showed.** A cache was paused for 20 s, and a job that needed under a second failed its `--time 8s --hard-time`.

**Cause.** Guesses had taken all the turns to fetch. A real read waited for a turn, and its wait was counted only once it had one.

**Fix.** Every wait of a read for its bytes counts as a stall.

**Test.** `TestAWaitForATurnToFetchIsAStall`.

**Cost.** None is expected. It is not measured.
