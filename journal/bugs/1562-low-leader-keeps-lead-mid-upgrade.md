# A leader that is low on disk never hands over to a 0.5.0 member

**Found by** an independent model tester of the fixes; the fix of 1402 caused it.

**How it showed.** The one upgraded matchmaker led with 7% free. Every submission was refused, though both others had room.

**Cause.** `matchmaker/evidence.go` counts no stores for a member that does not say how many it reaches, and `reach.go` takes that for being cut off.

**Why it is open.** It was found in the round's last hour, and no fix was tried. A member that does not say should count as unknown. It ends once the others are upgraded.

**Test.** `known-issues/1562-low-leader-keeps-lead-mid-upgrade.py`, which is expected to fail.
