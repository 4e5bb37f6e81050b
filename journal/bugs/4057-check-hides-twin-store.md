# Check hides twin store

**Found by** an independent model tester of the operators' tools. **Open.** This is its report.

- **Rank:** 3
- **Kind:** PROMISE
- **Trigger:** A new store is started by mistake with a running store's token.
- **Seen:** Both run, and `--check --deep` says ok for eight leases. The operator has one store fewer than they think. With a cache, the check names the two. No output was lost in one run with jobs.
- **Cause** (by reading): The older process adds its complaint only to its periodic report (platform/node/displaced.go), and internal/control/matchmaker/evidence.go:79 replaces that with the twin's answer.
- **Runs** (5851f63e): 3 of 3. The control passed twice.
- **Script:** `4057-check-hides-twin-store.py`
