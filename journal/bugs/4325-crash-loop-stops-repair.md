# A store in a crash loop stopped all repair

**Found by** an independent model tester of the core.

**How it showed.** An empty regional store was killed just after each start. In seven leases nothing was copied to another store that had lost its disk.

**Cause.** No survey runs while a store is in its grace, and each start gave it a new one.

**Fix.** A store that has started five times, over more than a grace and with no calm as long as one, counts as away until it has stayed up for a grace.

**Test.** `TestAStoreThatKeepsCrashingCountsAsAway`.

**Cost.** Its objects are copied meanwhile, as a dead store's are.
