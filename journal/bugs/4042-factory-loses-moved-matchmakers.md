# Factory loses moved matchmakers

**Found by** an independent model tester of the operators' tools. **Open.** This is its report.

- **Rank:** 2
- **Kind:** HANG
- **Trigger:** Each matchmaker that a site's token names is moved, one at a time, with the check passing after each. That may be spread over years; a token issued while the grid had one matchmaker needs only one move.
- **Seen:** The running factory's site gets no pilot again. Either the factory cannot reach the grid, or it still can and each new pilot dials only the old addresses. The check passed after the last move, and fails only once work has stalled. No page says to issue sites new tokens.
- **Cause** (by reading): internal/site/factory/factory.go:52 dials only the token's addresses, and config.go:147 gives new pilots that token unchanged. The gateway keeps a list (gateway/servers.go); the factory has none.
- **Runs** (5851f63e): 3 of 3. The control passed.
- **Script:** `4042-factory-loses-moved-matchmakers.py`
