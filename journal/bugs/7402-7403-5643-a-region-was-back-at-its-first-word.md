# 7402, 7403 and 5643: a region was back at its first word

**Found by** a night on 8,008 real slots (5643), and an independent model tester (7402, 7403).

**How it showed.** Just after a long cut, the leader stopped jobs whose pilots lived: 21 of 24 if the relays had been restarted, and those of all 86 pilots of a region in the real night.
If the matchmakers came back before the stores, it gave up finished jobs whose reports both relays held. Over a link with 1% loss, 2,610 finished jobs ran again.

**Cause.** Three rules took any word of any relay for the region's whole account. The first push released all the jobs that had been left to the region. A lease after the first contact, silent pilots' attempts were ended,
and handouts that a restarted relay took for lost were logged so. Parked outputs had to be returned in full every half lease, or they lapsed.

**Fix.** [A region is back](../region-return.md) only when its relays have said all that they know. `dispatch/regions.go` has the rule.

**Tests.** In `simgrid`, `TestLivingJobsOutlastRelaysThatRestartAsACutEnds` (7403) and `TestParkedOutputsOutlastTheirPilotsThoughTheStoresReturnLast` (7402). In `dispatch`, `TestARegionIsNotBackAtItsFirstWord` (5643).
All three fail without the fix. `TestTheJobsOfPilotsThatDiedInACutRunAgainAfterIt` and `TestARelayHoldsItsRegionsLeasesOnlyWhileItsLedgerCrosses` show that no job is stranded.

**Cost.** The job of a pilot that died in a cut starts again a lease after the cut, and no longer at once. With one relay down, the region's stock waits half a lease. Relays send two more fields.
