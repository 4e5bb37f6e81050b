# 1589: caches that take turns barely get on

**Found by** an independent model tester of the fixes.

**How it showed.** Each of two caches was cut from a different origin, and jobs needed both. In 30 leases 16 of 48 jobs committed, against all in 5 s with no cut. `grid --check` was ok between turns. In 0.5.0, 26 commit, and some stall for good.

**Cause.** Not found. The turns of [1465](1465-caches-cut-from-different-origins.md) do alternate (`cache/cutoff.go`), but about one file passes in each.

**Still open.** Keeping runs for a failed server off the link until it answers was tried and dropped: 26 of 48 jobs committed. By the code, a turn ends only after a fetch has timed out, which takes up to 8 patiences, and three more looks. To try: in place of turns, let a cache fetch through a peer that reaches the server.

**Test.** `known-issues/1589-caches-taking-turns-crawl.py`, which is expected to fail.
