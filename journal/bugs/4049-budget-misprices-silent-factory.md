# Budget misprices silent factory

**Found by** an independent model tester of the operators' tools. **Open.** This is its report.

- **Rank:** 3
- **Kind:** PROMISE
- **Trigger:** Two sites with different `pilot_hour` share a `per_hour` budget. The dearer site's factory stops for ten leases (by reading, or until a new leader's grace ends), while its pilots work on.
- **Seen:** The other factory starts pilots up to its own `max_pilots`: 24 an hour under a budget of 20. By the code it could reach 38. This is not 3526, which is about traffic.
- **Cause** (by reading): internal/control/dispatch/budgets.go:61-66 prices pilots that no factory speaks for at the dearest of the factories that are still heard. Fix to try: keep each site's last price while it has pilots, or have pilots carry it.
- **Runs** (5851f63e): 2 of 2. The control passed.
- **Script:** `4049-budget-misprices-silent-factory.py`
