# 4124: sums for evenly spaced scales were taken for edges

**Found by** an independent model tester of the fixes.

**How it showed.** Five sums beside four bins failed the job.

**Cause.** The first fix of 4020 took any evenly rising array for edges.

**Fix.** That rule is gone. The [trials](2390-map-adds-constants.md) find such edges.

**Test.** `test_sums_that_rise_evenly_are_no_edges`.

**Cost.** None.
