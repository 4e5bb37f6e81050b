# Of two destinations with one path, the second took no delivery

**Found by** an independent model tester of the fixes to deliveries.

**How it showed.** Two sites each had a destination at `/mnt/results`, with their own `stores`. Deliveries to the second waited, saying that it lacked the mark that it had had.

**Cause.** The fix of 3104 asks every store whether it has seen a mark at that path. The first site's stores had, but in their own folder.

**Fix.** A store is not asked if the path is another destination's for it, and no store reaches both.

**Test.** `delivery.TestAStoreHasNoSayOnAPathThatIsAnotherDestinationForIt` covers the new rule, so it cannot run on the old code. The tester's script failed before, and passes now.

**Cost.** Such a destination has fewer witnesses when it is first marked.
