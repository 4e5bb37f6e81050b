# Check passes with unreachable region

**Found by** an independent model tester of the operators' tools. **Open.** This is its report.

- **Rank:** 3
- **Kind:** PROMISE
- **Trigger:** All of a region's relays, or all its caches, report to the leader but cannot be reached: a wrong `--advertise`, or a closed port after a move. Another region works, or the grid is idle.
- **Seen:** The region runs nothing for 20 leases, and the check says ok with no warning. `why` blames the user's `--site`. The same mistake on a store or an origin fails the check within 12 s.
- **Cause** (by reading): internal/control/matchmaker/evidence.go (`gather`, `unreachedOrigins`) calls only stores, matchmakers and origins. `hasStandIn` in check.go believes a server's own report. Fix to try: a region's servers call each other, and report.
- **Runs** (5851f63e): 2 of 2 for relays, 1 of 1 with `ROLE=cache`, and once each on an idle grid. The control, which kills them, passed.
- **Script:** `4046-check-passes-with-unreachable-region.py`
