# Jobs with --reuse blocked a cut-off region's slots

**Found by** an independent model tester of cut-off regions.

**How it showed.** Jobs of 1 s took 9 s, and another user finished about 30 of 120.

**Cause.** Each fetch of earlier work waited a lease for stores that were out of reach.

**Fix.** Once a pilot has waited in vain, later fetches get a twentieth of a lease to show that their store answers, and are otherwise run. That lasts while there is no leader, or else for a lease. Work on the region's own stores is still reused.

**Test.** `TestOffersAreOnlyGlancedAtWhileTheStoresAreLikelyAway`.

**Cost.** Each pilot still waits once.
