# A new leader gave out a result that a mirror had contradicted

**Found by** an independent model tester of the operator's tools.

**How it showed.** `get` refused a result whose input differed on a mirror. The mirror stopped, the leader changed, and `get` gave it.

**Cause.** The finding of [3216](3216-mirror-down-at-first.md) was only in the leader's memory.

**Fix.** It is logged, and so is its end. A mirror whose disk is away no longer ends it.

**Test.** `TestAMirrorThatWasDrainedAtFirstIsComparedWhenItIsBack`.

**Cost.** A new command of the catalogue, which is logged only once every matchmaker is upgraded.
