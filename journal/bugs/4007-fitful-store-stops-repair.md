# One store behind a lossy link stopped all repair

**Found by** an independent model tester of the core.

**How it showed.** The link to one regional store lost a tenth of its packets. A central store lost its disk, and nothing was copied to it in eight leases. A second lost disk then lost 394 of 1,200 outputs.

**Cause.** That store answered its small greetings often enough to count as up, and each count of copies that it missed failed as a whole. Each missed greeting also gave it a new grace, in which no survey runs.

**Fix.** A store that has kept failing for a whole grace counts as away until a survey has ended without it, or it restarts. That alone did not mend the case, in which each count took 20 s to fail. So a survey also waits only half a lease for other regions, and then copies what it has not found nearby. Ignoring far stores in a survey was rejected, since each of their restarts would then have all their objects copied again.

**Test.** `TestAFarStoreThatOnlyGreetsStopsNoRepair` and `TestOnlyAStoreThatKeepsFailingCountsAsAwayWhileItAnswers`.

**Cost.** Such a store's objects are copied again, as a dead one's are.
