# 2043: a killed store forgot outputs that were committed under a lifted tombstone

**Found by** an independent model tester of the operator's tools.

**How it showed.** A task was unfinished in a backup, and was later removed. After a restore it ran again and committed. The stores were then killed, and its outputs were gone.

**Cause.** The index has no log, and a lift was not written out. After the kill the index had the tombstone again, so the replay of the packs passed over the new objects.

**Fix.** After a lift, the index is written out before the store takes its next object.

A store that was harmed still has the bytes, unless all else in their pack has since been removed. Stop it, delete `objects/index` in its folder, and start it: tried on stores that the old build had harmed.
It is not done unasked, since a rebuild reads every object and a store cannot tell that it was harmed.

**Test.** `packs.TestWhatCameUnderALiftedTombstoneSurvivesAKill`.

**Cost.** The first upload after a restore waits for one flush of the index.
