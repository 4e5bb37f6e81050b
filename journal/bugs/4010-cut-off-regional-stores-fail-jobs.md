# Regional stores that lose their way to the centre make sound jobs fail

**Found by** an independent model tester of the core. **Open.** This is its report.

- **Rank 2, HANG** (fails sound work). C1, C19, C2.
- **Trigger.** A region's two stores are cut off from the centre. Its relay, cache and pilots still reach everything.
- **Seen.** Pilots go on storing there. After ten leases every report becomes "the stores lost its output before it could commit", and the job runs again with the same end. All 8 `echo` jobs failed after about 500 attempts, beside three sound central stores. With those two stores killed, all commit at once. With a second, idle region they moved there after ten leases.
- **Cause.** `placement.Order` (internal/data/placement/placement.go:74) always tries the region's stores first, and they give receipts. internal/control/receipts/receipts.go:169 (`noteSilence`) then says `Missing`, and dispatch/receipts.go:42 logs `CAUSE_GRID`. Nothing tells the pilot, which still holds the output, or the next attempt, to use stores that the leader hears.
- **Runs.** 2 of 2; control passes.
