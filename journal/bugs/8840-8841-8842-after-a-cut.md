# 8840, 8841 and 8842: three delays after a cut

**Found by** our own runs of [a relay's limits](../limits-relay.md). An independent model tester followed them up.

## 8840: a dead relay's parked outputs waited for minutes

**Cause.** The leader left them to it for two leases. Another relay then learned of them only when it next asked for its verdicts, which it does in a tenth of the time at most.

**Fix.** A carrier that is not heard for half a lease, while its region is, has stopped. The leader says so in its next answer to a relay of that region, which then asks at once.
If that answer is lost, the relay asks at its usual time. On real processes, with 24 outputs on a thin link, the longest pause in commits fell from 3.2 leases to 1.8, in one run each. It was not measured with thousands.

**Tests.** `TestARelayThatFallsSilentIsRelievedOfItsOutputsWithinALease` in `dispatch`, and `TestARelayAsksForItsVerdictsOnceAnotherHasStoppedCarrying` in `relay`.

**Cost.** If the carrier was only cut off from the leader, the outputs that it had under way may cross twice.

## 8841: small parked outputs commit at about 100 a second (open)

A relay carries 16 at once, and each takes a round trip. That number also keeps it from overrunning a thin link whose rate is not stated, so we did not just raise it.
It should follow the time that transfers take. `TestSmallParkedOutputsFillAFastLink` in `relay` is expected to fail.

## 8842: half of the new pilots waited two minutes (open)

This was [seen once](../region-return.md#why-commits-and-matches-waited-behind-ledgers), while 17,000 outputs were stored late. In a second run, with all outputs parked in time, 98% of 6,000 new pilots had work after 45 s.
The limit on writers cannot be the cause, since it ignores outputs under 64 KiB. Half points to one relay of the two, which pushes no request until its ledger has crossed, and then every report before any idle pilot's request.
That is not proven. [`limits-relay.py`](../limits-relay.py) now fails if over a twentieth of the slots are idle a minute after the cut.
