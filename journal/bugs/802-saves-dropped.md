# Holds and retired caches lost saves and finished pieces

**Found by** an independent model tester of the known limits.
**How it showed.** A job held for a day, or for an hour beside a full cache, started again. So did all waiting jobs when their caches were drained, checked and removed.
**Cause.** Saves and parts expired before `max_wait`, gave way by age alone, and nothing moved them off a draining cache.
**Fix.** They live for twice `max_wait` and a day. A cache lets go of one only after handing it to the stores. A draining cache or store hands over all, and the check fails until it has.
**Test.** `TestProgressOutlastsAHold`, `TestAWaitingJobsSaveGivesWayOnlyOnceAStoreHasIt`, `TestProgressOutlivesTheRetirementOfItsCacheAndThenOfItsStore`, `TestADrainingServerFailsTheCheckUntilItHasHandedOverItsSaves`.
**Cost.** New routes between servers, and a field in their status. A drain sends a cache's saves across the link. A store may use 15% more than its `--size`. Not measured.
