# 6106: parked outputs crossed the link twice

**Found by** an independent model tester, who also found that the test had been weakened so that it could not see this (6012).

**How it showed.** After a cut, the link of a region with one store carried 1.13 to 1.49 times the bytes of its parked outputs.

**Cause.** The region's store keeps an upload for which it finds no second store, and repaired it across the link. A trace of three runs showed two ways in which that met the output's own sender:
both sent it from that store at the same moment, or the sender went straight to a central store.

**Fix.** An upload that has had no receipt belongs to its sender. Repair takes it across no link for as long as the leader says that its attempt has yet to report it. With no word from the leader it repairs, as before.
The tester's idea of having relays go by the region's store would have left the first way open.

**Test.** `TestParkedOutputsCrossOnceAndTheSmallDoNotWaitForTheLarge` counts the link's bytes again, with its first limit of 1.15. It gave 1.20, 1.22 and 1.29 before the fix, and 1.10 or 1.11 in four runs after it.
The rest is headers and control. All outputs had committed after 53 to 54 s, against 58 to 62.

**Cost.** A store asks the leader about each such object every half lease, until its upload ends.
