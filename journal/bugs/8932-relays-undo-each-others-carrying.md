# 8932: relays that fall silent in turn undo each other's carrying

**Found by** the model that tested [the fix of 8840](8840-8841-8842-after-a-cut.md), which caused it. **Open**, and no fix has been tried. That fix stays, since a relay's death is the more ordinary fault, and this costs only time and bytes.

**How it shows.** A region's two relays lost the matchmakers in turn, for 0.7 leases each, while outputs that take longer than that were under way. All eight committed after 139 s, and after 33 s before the fix. No job ran again.

**Cause,** by reading. The leader gives an output to another relay after half a lease of silence (`stillCarries`). The first is then told not to carry it, and drops what it has sent (`relay/returns.go`), so each silence starts the output again. It could finish an output that is under way.

**Test.** `known-issues/regions/8932-relays-undo-each-others-carrying.py`.
