# A long job waits for an idle steady pilot that ends too soon

**Found by** an independent model tester of the fixes.

**How it shows.** One steady pilot is busy for hours, and another is idle with ten minutes left. A long job waits beside an idle reclaimable pilot, as in 0.5.0.

**Cause,** by reading. The expected wait takes the time left from the latest pilot of a shape, and the free cores from all of them (`matching/risk.go`).

**Attempts.** None yet.

**Test.** Its script in `known-issues/`.
